package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"

	"harborlane.example/spliced/internal/lab/simchain"
)

// serveElectrum starts a server at ADDRESS or ADDRESS=LIE, and returns its URL.
func serveElectrum(ctx context.Context, chain *simchain.Chain, spec string) (string, error) {
	address, named, _ := strings.Cut(spec, "=")
	lie := cmp.Or(simchain.Lie(named), simchain.Honest)
	addr, err := net.ResolveTCPAddr("tcp", address)
	switch {
	case err != nil:
		return "", err
	case !addr.IP.IsLoopback():
		return "", errors.New("must be a loopback address")
	case !slices.Contains(simchain.Lies, lie):
		return "", fmt.Errorf("%q must be one of %v", lie, simchain.Lies)
	}
	listener, err := net.ListenTCP("tcp", addr)
	if err != nil {
		return "", err
	}
	server := simchain.NewElectrum(chain)
	server.Tell(lie)
	go server.Serve(ctx, listener)
	return fmt.Sprint("tcp://", listener.Addr()), nil
}
