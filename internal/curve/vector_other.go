//go:build !amd64

package curve

func vectorBackends() []candidate { return nil }
