// Package keepertest runs splicekeeper's services inside a test's process, through the program's own commands.
package keepertest

import (
	"bytes"
	"context"
	"net"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/app/splicekeeper/cli"
	"harborlane.example/spliced/internal/lab/proc"
)

// Service is a vault or a tower.
type Service struct {
	// Address and Token are a node's settings, and Listen is the host and port in Address.
	Dir, Address, Listen, Token string
	// Flags are given to its run command.
	Flags []string

	t    testing.TB
	name string
	stop func()
}

// New makes the directory of a "vault" or a "tower", and does not start it.
func New(t testing.TB, name string, flags ...string) *Service {
	port, err := proc.ReservePort()
	require.NoError(t, err)
	s := &Service{Dir: filepath.Join(t.TempDir(), name), Listen: port.Addr, Flags: flags, t: t, name: name, stop: func() {}}
	t.Cleanup(func() {
		s.Stop()
		port.Close()
	})
	s.Address, s.Token = s.Text("init")+"@"+s.Listen, s.Text("token", "test", "--uses=1000000")
	return s
}

// Text runs one of the service's commands, which must succeed.
func (s *Service) Text(args ...string) string {
	var out, complaint bytes.Buffer
	require.Zero(s.t, cli.Main(s.t.Context(), s.Args(args...), &out, &complaint), complaint.String())
	return strings.TrimSpace(out.String())
}

// Args returns a command's arguments to splicekeeper.
func (s *Service) Args(args ...string) []string {
	return append([]string{s.name, "--dir", s.Dir}, args...)
}

// RunArgs returns those that serve.
func (s *Service) RunArgs() []string {
	return append(s.Args("run", "--listen", s.Listen), s.Flags...)
}

// InitFlags are those by which spliced init names it.
func (s *Service) InitFlags() []string {
	return []string{"--" + s.name, s.Address, "--" + s.name + "-token", s.Token}
}

// Start waits until it listens.
func (s *Service) Start() *Service {
	ctx, cancel := context.WithCancel(context.Background())
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		if cli.Main(ctx, s.RunArgs(), s.t.Output(), s.t.Output()) != 0 && ctx.Err() == nil {
			s.t.Errorf("the %s has failed", s.name)
		}
	}()
	s.stop = func() {
		cancel()
		<-ended
	}
	require.Eventually(s.t, func() bool {
		conn, err := net.Dial("tcp", s.Listen)
		return err == nil && conn.Close() == nil
	}, time.Minute, 10*time.Millisecond, "the %s does not listen", s.name)
	return s
}

// Stop waits until it has.
func (s *Service) Stop() { s.stop() }
