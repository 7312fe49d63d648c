//go:build !linux

package gctuner

func gather() {}
