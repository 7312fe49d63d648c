package link

import (
	"bytes"
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"harborlane.example/spliced/internal/crypto/curve"
)

type (
	echo struct {
		Data []byte `cbor:"1,keyasint"`
	}
	// laterEcho is an echo as a later release may send it.
	laterEcho struct {
		Data []byte `cbor:"1,keyasint"`
		More int    `cbor:"2,keyasint"`
	}
	fault  struct{}
	stall  struct{}
	listed struct {
		Items []echo `cbor:"1,keyasint"`
	}
	result struct{}
	future struct{}
)

var (
	echoes = &Protocol{Name: "echo", MaxMessage: 300_000, Answers: []uint16{21}, Messages: map[uint16]any{
		16: (*echo)(nil), 17: (*fault)(nil), 18: (*stall)(nil), 20: (*listed)(nil), 21: (*result)(nil),
	}}
	later = &Protocol{Name: "echo", MaxMessage: 400_000, Messages: map[uint16]any{16: (*laterEcho)(nil), 19: (*future)(nil)}}
)

// echoService has enrolled the callers whose secret is below 100.
type echoService struct {
	enrolled []curve.Point
	stalled  chan struct{}
}

func secret(n byte) curve.Scalar { return curve.Scalar{31: n} }

func (s *echoService) Enrolled(_ context.Context, caller curve.Point) (bool, error) {
	return slices.Contains(s.enrolled, caller), nil
}

func (s *echoService) Call(ctx context.Context, _ curve.Point, request any) (any, error) {
	switch request.(type) {
	case *fault:
		return nil, errors.New("the password is hunter2")
	case *stall:
		s.stalled <- struct{}{}
		<-ctx.Done()
	}
	return request, nil
}

type harness struct {
	*testing.T
	*Server
	address Address
	hangUps chan curve.Point
}

func serve(t *testing.T, connections int) harness {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	return serveOn(t, listener, connections)
}

func serveOn(t *testing.T, listener net.Listener, connections int) harness {
	service := &echoService{stalled: make(chan struct{}, 100)}
	for n := range byte(99) {
		service.enrolled = append(service.enrolled, curve.Public(secret(n+1)))
	}
	h := harness{T: t, address: Address{curve.Public(secret(255)), listener.Addr().String()}, hangUps: make(chan curve.Point, 100)}
	h.Server = &Server{
		Protocol: echoes, Service: service, Network: "regtest", Secret: secret(255), MaxConnections: connections,
		Log: slog.New(slog.DiscardHandler), OnHangUp: func(caller curve.Point) { h.hangUps <- caller },
	}
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		h.Serve(t.Context(), listener)
	}()
	t.Cleanup(func() { <-ended })
	return h
}

func (h harness) dial(caller byte, changes ...func(*Dialer)) *Conn {
	d := Dialer{Protocol: echoes, Address: h.address, Network: "regtest", Secret: secret(caller)}
	for _, change := range changes {
		change(&d)
	}
	c, err := d.Dial(h.Context())
	require.NoError(h, err)
	h.Cleanup(c.Close)
	return c
}

func (h harness) echoes(c *Conn, size int) {
	h.Helper()
	data := bytes.Repeat([]byte{byte(size)}, size)
	answer, err := Ask[echo](h.Context(), c, &echo{data})
	require.NoError(h, err)
	require.Equal(h, data, answer.Data)
}

func (h harness) refuses(c *Conn, request any, code Code) error {
	h.Helper()
	_, err := c.Call(h.Context(), request)
	require.ErrorIs(h, err, code)
	return err
}

func TestMessagesOfAnySizeCrossAndOnlyTheEnrolledSendLongOnes(t *testing.T) {
	h := serve(t, 10)
	member, stranger := h.dial(1), h.dial(200)
	for _, size := range []int{0, 65_522, 65_523, 65_524, 299_000} {
		h.echoes(member, size)
	}
	_ = h.refuses(member, &echo{make([]byte, 300_000)}, Invalid)
	h.echoes(member, 1)
	h.echoes(stranger, 60_000)
	_ = h.refuses(stranger, &echo{make([]byte, 200_000)}, NotEnrolled)
	_ = h.refuses(h.dial(1, func(d *Dialer) { d.Protocol = later }), &laterEcho{Data: make([]byte, 350_000)}, Invalid)
}

func TestPipelinedCallsGetTheirOwnAnswers(t *testing.T) {
	h := serve(t, 10)
	c := h.dial(1)
	var callers errgroup.Group
	for i := range 3 * maxPipelined {
		callers.Go(func() error {
			data := bytes.Repeat([]byte{byte(i)}, 1+i*5000)
			answer, err := Ask[echo](t.Context(), c, &echo{data})
			if err == nil && !bytes.Equal(data, answer.Data) {
				return errors.New("it is another call's answer")
			}
			return err
		})
	}
	require.NoError(t, callers.Wait())
}

func TestALaterReleaseIsUnderstoodAsFarAsPossible(t *testing.T) {
	h := serve(t, 10)
	c := h.dial(1, func(d *Dialer) { d.Protocol = later })
	_ = h.refuses(c, &future{}, Invalid)
	answer, err := Ask[laterEcho](t.Context(), c, &laterEcho{[]byte("a"), 7})
	require.NoError(t, err)
	require.Equal(t, &laterEcho{Data: []byte("a")}, answer)
}

func TestTheWrongAddressIsNamedAsSuch(t *testing.T) {
	h := serve(t, 10)
	require.ErrorContains(t, h.refuses(h.dial(1, func(d *Dialer) { d.Network = "mainnet" }), &echo{}, WrongService), "echo on regtest")
	_ = h.refuses(h.dial(1, func(d *Dialer) { d.Protocol = &Protocol{Name: "tower", Messages: echoes.Messages, MaxMessage: 100} }), &echo{}, WrongService)
	_, err := Dialer{Protocol: echoes, Address: Address{curve.Public(secret(9)), h.address.Host}, Secret: secret(1)}.Dial(t.Context())
	require.ErrorContains(t, err, "another key")
}

func TestAFaultTellsTheCallerNothingOfItsCause(t *testing.T) {
	h := serve(t, 10)
	c := h.dial(1)
	require.NotContains(t, h.refuses(c, &fault{}, Unavailable).Error(), "hunter2")
	h.echoes(c, 1)
}

func TestACallThatIsGivenUpEndsItsConnection(t *testing.T) {
	h := serve(t, 10)
	c := h.dial(1)
	ctx, cancel := context.WithCancel(t.Context())
	go func() {
		<-h.Service.(*echoService).stalled
		cancel()
	}()
	for _, request := range []any{&stall{}, &echo{}} {
		_, err := c.Call(ctx, request)
		require.ErrorIs(t, err, context.Canceled)
		ctx = t.Context()
	}
}

func TestANoticeReachesEachConnectionAndTheLastHangUpIsReported(t *testing.T) {
	h := serve(t, 10)
	notices := make(chan any, 2)
	listen := func(d *Dialer) { d.OnNotice = func(n any) { notices <- n } }
	first, second, caller := h.dial(1, listen), h.dial(1, listen), curve.Public(secret(1))
	h.echoes(first, 1)
	h.echoes(second, 1)
	h.Notify(caller, &stall{})
	require.Equal(t, []any{&stall{}, &stall{}}, []any{<-notices, <-notices})
	first.Close()
	h.echoes(second, 1)
	require.Empty(t, h.hangUps)
	second.Close()
	require.Equal(t, caller, <-h.hangUps)
	require.False(t, h.Connected(caller))
}

func TestACrowdOfStrangersDisplacesItself(t *testing.T) {
	h := serve(t, 10)
	member := h.dial(1)
	h.echoes(member, 1)
	h.echoes(member, 1) // It is known as enrolled from its first answer on.
	for range 50 {
		socket, err := net.Dial("tcp", h.address.Host)
		require.NoError(t, err)
		defer socket.Close()
	}
	h.echoes(h.dial(2), 1)
	h.echoes(member, 1)
}

func TestAddressesReadBack(t *testing.T) {
	key := curve.Public(secret(1)).String()
	a, err := ParseAddress(" " + key + "@[::1]:9811\n")
	require.NoError(t, err)
	require.Equal(t, key+"@[::1]:9811", a.String())
	for _, bad := range []string{"", "host:1", key, key + "@host", key + "@:1", key[2:] + "@host:1", "05" + key[2:] + "@host:1"} {
		_, err := ParseAddress(bad)
		require.Error(t, err, bad)
	}
}

type pieces [][]byte

func (p *pieces) Read() (next []byte, err error) {
	if len(*p) == 0 {
		return nil, io.EOF
	}
	next, *p = slices.Clone((*p)[0]), (*p)[1:]
	return next, nil
}

func FuzzAFrameThatIsReadCanBeWrittenAgain(f *testing.F) {
	for _, m := range []any{&echo{[]byte("data")}, &Refusal{Busy, "later"}, &hello{"echo", "regtest"}} {
		frame, err := echoes.encode(m, false)
		require.NoError(f, err)
		f.Add(frame[0], uint8(8))
	}
	read := func(from pieces) (any, error) {
		h, body, err := echoes.readHeader(&from)
		if err != nil {
			return nil, err
		}
		return echoes.readBody(&from, h, body)
	}
	f.Fuzz(func(t *testing.T, data []byte, size uint8) {
		if message, err := read(slices.Collect(slices.Chunk(data, int(size)+1))); err == nil {
			frame, err := echoes.encode(message, false)
			require.NoError(t, err)
			again, err := read(frame)
			require.NoError(t, err)
			require.Equal(t, message, again)
		}
	})
}
