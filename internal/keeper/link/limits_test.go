package link

import (
	"context"
	"encoding/binary"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/bolt/noise"
	"harborlane.example/spliced/internal/crypto/curve"
)

// pipes is a listener in memory. A write waits until it is read.
type pipes chan net.Conn

func (p pipes) Accept() (net.Conn, error) {
	if c, open := <-p; open {
		return c, nil
	}
	return nil, net.ErrClosed
}

func (p pipes) Close() error { close(p); return nil }
func (pipes) Addr() net.Addr { return new(net.TCPAddr) }

// siege is a server on the virtual clock.
type siege struct {
	harness
	pipes pipes
}

type from struct {
	net.Conn
	host byte
}

func (f from) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.IPv4(192, 0, 2, f.host)} }

func besiege(t *testing.T, connections int, play func(siege)) {
	synctest.Test(t, func(t *testing.T) {
		s := siege{pipes: make(pipes)}
		s.harness = serveOn(t, s.pipes, connections)
		play(s)
	})
}

func (s siege) connect(host byte) net.Conn {
	near, far := net.Pipe()
	s.pipes <- from{far, host}
	s.Cleanup(func() { near.Close() })
	return near
}

// honest calls from a host of its own.
func (s siege) honest(caller byte) *Conn {
	return s.dial(caller, func(d *Dialer) {
		d.Connect = func(context.Context, string) (net.Conn, error) { return s.connect(caller), nil }
	})
}

// send writes a frame on a new connection, and reads nothing.
func (s siege) send(caller byte, greets bool, frame ...[]byte) {
	var greeting [][]byte
	if greets {
		greeting = s.frame(&hello{"echo", "regtest"})
	}
	stream, err := noise.NewIdentity(secret(caller)).Initiate(s.connect(0), s.address.Key, greeting...)
	require.NoError(s, err)
	go stream.Write(frame) //nolint:errcheck // The server may hang up.
	synctest.Wait()
}

func (s siege) frame(message any) [][]byte {
	frame, err := echoes.encode(message, false)
	require.NoError(s, err)
	return frame
}

func TestStrangersThatReadNothingGiveWay(t *testing.T) {
	besiege(t, 20, func(s siege) {
		member := s.honest(1)
		s.echoes(member, 1)
		newcomer := s.honest(2) // It is a stranger until its first call.
		for n := range byte(50) {
			s.send(100+n, true, s.frame(&fault{})...)
		}
		s.echoes(member, 1)
		s.echoes(newcomer, 1)
		s.echoes(s.honest(3), 1)
	})
}

func TestAStrangerIsRefusedOnlyAFewTimes(t *testing.T) {
	besiege(t, 20, func(s siege) {
		c := s.honest(200)
		for range maxRefusals {
			_ = s.refuses(c, &fault{}, Unavailable)
		}
		_ = s.refuses(c, &fault{}, Busy)
		<-c.Done()
	})
}

func TestOneKeyAndAllStrangersHaveFewCallsInTheService(t *testing.T) {
	besiege(t, 1000, func(s siege) {
		member, stalled := s.honest(2), s.Service.(*echoService).stalled
		s.echoes(member, 1)
		for range 30 {
			s.send(1, true, s.frame(&stall{})...)
		}
		require.Len(t, stalled, maxCallsPerCaller)
		for n := range byte(30) {
			s.send(100+n, true, s.frame(&stall{})...)
		}
		require.Len(t, stalled, maxCallsPerCaller+strangersCalls)
		began := time.Now()
		s.echoes(member, 1)
		require.Zero(t, time.Since(began))
	})
}

func TestOneKeyHoldsFewLongFrames(t *testing.T) {
	announced := binary.BigEndian.AppendUint32([]byte{0, 16, 0}, uint32(echoes.MaxMessage))
	for name, send := range map[string]func(siege){
		"in place of a greeting": func(s siege) { s.send(1, false, announced) },
		"announced":              func(s siege) { s.send(1, true, announced) },
		"unread":                 func(s siege) { s.send(1, true, s.frame(&echo{make([]byte, 100_000)})...) },
	} {
		t.Run(name, func(t *testing.T) {
			besiege(t, 1000, func(s siege) {
				for range 10 {
					send(s)
				}
				require.LessOrEqual(t, len(s.sessions.of(curve.Public(secret(1)))), maxLongPerCaller)
				require.True(t, s.longFrames.TryAcquire(int64(longFramesMemory-maxLongPerCaller*echoes.MaxMessage)))
				s.longFrames.Release(int64(echoes.MaxMessage))
				s.echoes(s.honest(2), 200_000)
			})
		})
	}
}

func TestAHubsMachinesKeepTheirConnectionsUntilTheServerIsFull(t *testing.T) {
	besiege(t, 70, func(s siege) {
		phone := s.honest(2)
		s.echoes(phone, 1)
		var machines []*Conn
		for range 64 {
			machines = append(machines, s.honest(1))
		}
		for _, c := range machines {
			s.echoes(c, 1)
		}
		for range 64 {
			s.echoes(s.honest(1), 1)
		}
		s.echoes(phone, 1)
	})
}

func TestOnlyCallsWithShortListsAreDecoded(t *testing.T) {
	besiege(t, 10, func(s siege) {
		c := s.honest(200)
		_, err := c.Call(s.Context(), &listed{make([]echo, maxListed)})
		require.NoError(t, err)
		_ = s.refuses(c, &listed{make([]echo, maxListed+1)}, Invalid)
		_ = s.refuses(c, &result{}, Invalid)
	})
}

func TestEveryCallOfAKeyIsPacedHoweverItConnects(t *testing.T) {
	besiege(t, 10, func(s siege) {
		c := s.honest(1)
		for range callBurst {
			s.echoes(c, 1)
		}
		c.Close()
		<-s.hangUps
		c = s.honest(1)
		_ = s.refuses(c, &echo{}, Busy)
		s.echoes(s.honest(2), 1)
		time.Sleep(time.Second / callsPerSecond)
		s.echoes(c, 1)
	})
}
