package mesh

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
)

var errUnlisted = errors.New("the machine has no address")

// Side makes connections between machines beside the mesh's links, for bulk traffic that Raft must not wait behind.
// They use the same port and the same TLS, and say nothing about whether a machine is up.
type Side struct {
	mesh    *Mesh
	purpose Purpose
}

// Purpose is what a connection is for.
type Purpose uint8

// The purposes. One that a machine does not serve is hung up on.
const (
	asLink Purpose = iota
	Gossip
	Backup
	Forwards
	OldForwards
	OnionMessages
)

// Side returns the mesh's Side for a purpose.
func (m *Mesh) Side(p Purpose) Side { return Side{m, p} }

// Others lists the other machines that have an address.
func (s Side) Others() (machines []int) {
	for machine := range int(s.mesh.listed.Load()) {
		if s.address(machine) != "" {
			machines = append(machines, machine)
		}
	}
	return machines
}

func (s Side) address(machine int) string {
	if addr := s.mesh.link(machine).addr.Load(); addr != nil {
		return *addr
	}
	return ""
}

// Dial connects to the function that another machine has given to Handle. ctx bounds only the dial.
func (s Side) Dial(ctx context.Context, machine int) (net.Conn, error) {
	addr := s.address(machine)
	if addr == "" {
		return nil, errUnlisted
	}
	ctx, cancel := context.WithTimeout(ctx, 2*patience)
	defer cancel()
	raw, err := s.mesh.Dial(ctx, addr)
	if err != nil {
		return nil, err
	}
	defer context.AfterFunc(ctx, func() { raw.Close() })()
	conn := tls.Client(raw, s.mesh.tls)
	told, err := s.mesh.greet(conn, machine, s.purpose)
	if err != nil {
		raw.Close()
		return nil, err
	}
	return sideConn{conn, s.mesh, told.Current}, nil
}

// Handle has serve called with each connection that another machine dials. The connection is closed when serve returns, or the mesh closes.
func (s Side) Handle(serve func(net.Conn)) { s.mesh.serveSide.Store(s.purpose, serve) }
