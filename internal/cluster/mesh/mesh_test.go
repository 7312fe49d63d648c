package mesh

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"encoding/binary"
	"log/slog"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/format"
)

type machine struct {
	*Mesh
	received chan []byte
	// Raising outages silences every connection that has been dialled so far.
	outages atomic.Int32
	// redialled says that a connection has been made since an outage.
	redialled atomic.Bool
}

type silenced struct {
	net.Conn
	m    *machine
	born int32
}

func (s silenced) Read(b []byte) (int, error) {
	for {
		if n, err := s.Conn.Read(b); err != nil || s.born == s.m.outages.Load() {
			return n, err
		}
	}
}

func pair(t *testing.T) [2]*machine { return pairWith(t, func(*Config) {}) }

func pairWith(t testing.TB, adjust func(*Config)) (machines [2]*machine) {
	var listeners [2]net.Listener
	var addrs []string
	for i := range listeners {
		var err error
		listeners[i], err = net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		addrs = append(addrs, listeners[i].Addr().String())
	}
	for i := range machines {
		m := &machine{received: make(chan []byte, 1000)}
		cfg := Config{
			Self: i, Machines: addrs, Secret: [32]byte{1}, Listener: listeners[i], Log: slog.New(slog.DiscardHandler),
			Dial: func(ctx context.Context, addr string) (net.Conn, error) {
				conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
				born := m.outages.Load()
				m.redialled.Store(born > 0 && err == nil)
				return silenced{conn, m, born}, err
			},
			Receive: func(from int, message []byte) { m.received <- append(message, byte(from)) },
		}
		adjust(&cfg)
		var err error
		m.Mesh, err = Start(cfg)
		require.NoError(t, err)
		t.Cleanup(m.Close)
		machines[i] = m
	}
	linked := func() bool { return machines[0].Connected(1) && machines[1].Connected(0) }
	require.Eventually(t, linked, time.Minute, time.Millisecond)
	return machines
}

func TestMessagesArriveWholeAndInOrder(t *testing.T) {
	m := pair(t)
	sent := [][]byte{{}, []byte("short"), bytes.Repeat([]byte{7}, 3<<20), []byte("last")}
	m[1].Send(0, sent[:2])
	m[1].Send(0, sent[2:])
	for _, message := range sent {
		require.True(t, bytes.Equal(append(message, 1), <-m[0].received))
	}
}

// hearsACopy reports whether machine 0 takes a link from a machine 1 that is not at its listed address.
func hearsACopy(t *testing.T, m *Mesh) bool {
	config, err := newTLS(m.Secret)
	require.NoError(t, err)
	conn, err := tls.Dial("tcp", m.Machines[0], config)
	require.NoError(t, err)
	defer conn.Close()
	require.NoError(t, binary.Write(conn, binary.BigEndian, hello{From: 1, To: 0, Machines: 2, Address: addressTag(new("elsewhere:1"))}))
	_, err = conn.Read(make([]byte, 1))
	return err == nil
}

func TestAnEarlierReleaseAtAnotherAddressIsHeardOnlyWhileItsOriginalIsNot(t *testing.T) {
	m := pair(t)
	heard := func() bool { return hearsACopy(t, m[0].Mesh) }
	require.False(t, heard())
	m[1].Close()
	require.Eventually(t, heard, time.Minute, 10*time.Millisecond, "the machine may have moved")
}

func TestATrialCopyIsRefusedUntilItsAddressIsListed(t *testing.T) {
	m := pair(t)
	m[1].Close()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	cfg, refusals := m[1].Config, make(chan struct{}, 1000)
	cfg.Listener, cfg.Machines = listener, []string{cfg.Machines[0], listener.Addr().String()}
	cfg.Dial = func(ctx context.Context, addr string) (net.Conn, error) {
		refusals <- struct{}{} // It dials again only when the last connection has ended.
		return new(net.Dialer).DialContext(ctx, "tcp", addr)
	}
	trial, err := Start(cfg)
	require.NoError(t, err)
	defer trial.Close()
	require.Eventually(t, func() bool { return len(refusals) > 5 || trial.Connected(0) }, time.Minute, time.Millisecond)
	require.False(t, trial.Connected(0))

	m[0].Relist(cfg.Machines)
	require.Eventually(t, func() bool { return trial.Connected(0) && m[0].Connected(1) }, time.Minute, time.Millisecond)
}

func TestMachinesBehindProxiesAreHeard(t *testing.T) {
	m := pairWith(t, func(cfg *Config) {
		cfg.Machines = slices.Clone(cfg.Machines)
		cfg.Machines[cfg.Self] = "private:1"
	})
	m[1].Send(0, [][]byte{{7}})
	require.Equal(t, []byte{7, 1}, <-m[0].received)
}

func TestOnlyTheRightMachineIsHeard(t *testing.T) {
	m := pair(t)
	for name, c := range map[string]struct {
		secret [32]byte
		hello  hello
		heard  bool
	}{
		"wrong secret":       {[32]byte{2}, hello{From: 1, To: 0, Machines: 2}, false},
		"wrong machine":      {[32]byte{1}, hello{From: 0, To: 1, Machines: 2}, false},
		"wrong cluster size": {[32]byte{1}, hello{From: 1, To: 0, Machines: 3}, false},
		"no such machine":    {[32]byte{1}, hello{From: MaxMachines, To: 0, Machines: 2}, false},
		"a later machine":    {[32]byte{1}, hello{From: 2, To: 0, Machines: 2}, true},
		"all correct":        {[32]byte{1}, hello{From: 1, To: 0, Machines: 2}, true},
	} {
		config, err := newTLS(c.secret)
		require.NoError(t, err)
		config.VerifyConnection = nil
		conn, err := tls.Dial("tcp", m[0].Machines[0], config)
		require.NoError(t, err)
		_ = binary.Write(conn, binary.BigEndian, c.hello) // A refusal may come before or after this.
		_, err = conn.Read(make([]byte, 1))
		require.Equal(t, c.heard, err == nil, name)
		conn.Close()
	}

	stranger, err := newTLS([32]byte{2})
	require.NoError(t, err)
	_, err = tls.Dial("tcp", m[0].Machines[0], stranger)
	require.ErrorIs(t, err, errStranger, "the dialler checks too")
}

func TestSilentLinkIsDialledAgain(t *testing.T) {
	t.Parallel()
	m := pair(t)[0]
	m.outages.Add(1)
	// The link is down too briefly for a poll to be sure of seeing it, but it is dialled only while it is.
	require.Eventually(t, m.redialled.Load, time.Minute, time.Millisecond)
	require.Eventually(t, func() bool { return m.Connected(1) }, time.Minute, time.Millisecond)
}

func TestQueueIsBounded(t *testing.T) {
	l := &link{mesh: new(Mesh), up: true}
	message := [][]byte{make([]byte, maxQueued/2)}
	for range 4 {
		l.queue(route{}, message, l.ready)
	}
	require.Less(t, l.queued.of[Ordinary].bytes, maxQueued+100)
}

func FuzzMessage(f *testing.F) {
	f.Add([]byte("\x02hi\xff"))
	f.Fuzz(func(t *testing.T, data []byte) {
		if _, message, err := readFrame(bufio.NewReader(bytes.NewReader(data)), func(route) {}); err == nil {
			require.True(t, bytes.Contains(data, message))
		}
	})
}

// TLS is the library's, so the fuzzer writes what comes after it, from a machine that has the secret.
func FuzzHello(f *testing.F) {
	for _, seed := range []string{"\x00\x02\x00\x01\x00\x03", "\x00\x01\x00\x01\x00\x03", "\xff\xff\x00\x01\x00\x03", "\x00"} {
		f.Add([]byte(seed))
		f.Add(append([]byte(seed), make([]byte, binary.Size(hello{}))...))
	}
	config, err := newTLS([32]byte{1})
	require.NoError(f, err)
	m := &Mesh{Config: Config{Self: 1, Machines: make([]string, 3), Finalized: func(format.Number) error { return ErrObsolete }}}
	m.formats.Store(new(Formats))
	f.Fuzz(func(t *testing.T, data []byte) {
		near, far := net.Pipe()
		defer near.Close()
		go func() {
			defer far.Close()
			_, _ = tls.Client(far, config).Write(data) // The reader may stop early.
		}()
		greeting, err := m.greeted(tls.Server(near, config))
		greeter := MaxMachines
		if len(data) >= binary.Size(hello{}) && bytes.HasPrefix(data[2:], []byte{0, 1, 0, 3}) && bytes.HasPrefix(data[11:], []byte{0, 0}) { // the last is its format
			greeter = int(binary.BigEndian.Uint16(data))
		}
		require.Equal(t, greeter < MaxMachines && greeter != 1, err == nil, err)
		if err == nil {
			require.Equal(t, greeter, int(greeting.From))
		}
	})
}

func TestAPulseIsSentOnlyOnAnIdleLink(t *testing.T) {
	m := pair(t)
	m[1].Send(0, [][]byte{[]byte("first")})
	require.Equal(t, "first\x01", string(<-m[0].received))
	m[1].Pulse(0, time.Hour)
	m[1].Send(0, [][]byte{[]byte("second")})
	require.Equal(t, "second\x01", string(<-m[0].received))
	m[1].Pulse(0, 0)
	require.Equal(t, "\x01", string(<-m[0].received))

	require.False(t, m[0].HungUp(1))
	m[1].Close()
	require.Eventually(t, func() bool { return m[0].HungUp(1) }, time.Minute, time.Millisecond)
}
