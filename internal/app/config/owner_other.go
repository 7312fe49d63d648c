//go:build !unix

package config

func inheritOwner(_, _ string) error { return nil }
