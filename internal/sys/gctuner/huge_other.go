//go:build !linux

package gctuner

func gather() {}

func mapAhead(int) {}

func preferHuge(bool) {}
