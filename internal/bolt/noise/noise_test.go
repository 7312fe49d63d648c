package noise

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"io"
	"math/rand/v2"
	"net"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/crypto/curve"
	"harborlane.example/spliced/internal/lab/sharedtest"
)

// script is a socket with fixed input that records its output.
type script struct {
	io.Reader
	sent   []byte
	writes int
}

func (s *script) Write(p []byte) (int, error) {
	s.sent = append(s.sent, p...)
	s.writes++
	return len(p), nil
}

type transportVectors struct {
	Handshakes []struct {
		Name, Role, Error string
		Remote            string `json:"remote_static_pubkey"`
		Local             string `json:"local_static_privkey"`
		Ephemeral         string `json:"ephemeral_privkey"`
		Send              string `json:"send_key"`
		Receive           string `json:"receive_key"`
		Steps             []struct{ Direction, Bytes string }
	}
	Messages struct {
		Chain     string `json:"chaining_key"`
		Send      string `json:"send_key"`
		Plaintext string
		Outputs   []struct {
			Index int
			Bytes string
		}
	}
}

func loadVectors(t *testing.T) (v transportVectors, unhex func(string) []byte) {
	require.NoError(t, json.Unmarshal(sharedtest.Read(t, "vectors/bolt8-transport.json"), &v))
	return v, func(text string) []byte {
		data, err := hex.DecodeString(text)
		require.NoError(t, err)
		return data
	}
}

func TestHandshakeVectors(t *testing.T) {
	file, unhex := loadVectors(t)
	require.Len(t, file.Handshakes, 15)
	for _, v := range file.Handshakes {
		acts := map[string]string{}
		for _, step := range v.Steps {
			acts[step.Direction] += step.Bytes
		}
		socket := &script{Reader: bytes.NewReader(unhex(acts["receive"]))}
		id, ephemeral := NewIdentity(curve.Scalar(unhex(v.Local))), curve.Scalar(unhex(v.Ephemeral))
		var c *Conn
		var err error
		if v.Role == "initiator" {
			c, err = id.initiate(socket, curve.Point(unhex(v.Remote)), ephemeral)
		} else {
			c, err = id.respond(socket, ephemeral)
		}
		require.Equal(t, acts["send"], hex.EncodeToString(socket.sent), v.Name)
		require.Equal(t, v.Error != "", err != nil, "%s: %v", v.Name, err)
		if err == nil {
			require.Equal(t, unhex(v.Send), c.send.key[:], v.Name)
			require.Equal(t, unhex(v.Receive), c.receive.key[:], v.Name)
			require.Equal(t, unhex(file.Messages.Chain), c.send.chain[:], v.Name)
		}
	}
}

func TestMessageVectors(t *testing.T) {
	file, unhex := loadVectors(t)
	v, socket := file.Messages, new(script)
	c := newConn(socket, curve.Point{}, [32]byte(unhex(v.Chain)), [32]byte(unhex(v.Send)), [32]byte{})
	var sent []string
	for range 1002 {
		socket.sent = nil
		require.NoError(t, c.Write([][]byte{unhex(v.Plaintext)}))
		sent = append(sent, hex.EncodeToString(socket.sent))
	}
	require.Len(t, v.Outputs, 6)
	for _, out := range v.Outputs {
		require.Equal(t, out.Bytes, sent[out.Index])
	}
}

// mirror returns a Conn that can read what another mirror wrote.
func mirror(input io.Reader) (*Conn, *script) {
	socket := &script{Reader: input}
	return newConn(socket, curve.Point{}, [32]byte{1}, [32]byte{2}, [32]byte{2}), socket
}

func encrypt(t testing.TB, messages ...[]byte) []byte {
	c, socket := mirror(nil)
	require.NoError(t, c.Write(messages))
	return socket.sent
}

func TestMessagesSurviveAnySplitting(t *testing.T) {
	source := rand.NewChaCha8([32]byte{})
	sizes := []int{0, MaxMessage, 1, idleSize - headerSize - tagSize, MaxMessage}
	for range 1100 { // past two key changes
		sizes = append(sizes, rand.New(source).IntN(300))
	}
	var messages [][]byte
	for _, size := range sizes {
		m := make([]byte, size)
		_, _ = source.Read(m)
		messages = append(messages, m)
	}
	stream := encrypt(t, messages...)
	for _, split := range []func(io.Reader) io.Reader{iotest.OneByteReader, iotest.HalfReader, iotest.DataErrReader} {
		c, _ := mirror(split(bytes.NewReader(stream)))
		for i, want := range messages {
			got, err := c.Read()
			require.NoError(t, err)
			require.True(t, bytes.Equal(want, got), "message %d", i)
		}
		_, err := c.Read()
		require.ErrorIs(t, err, io.EOF)
		require.Nil(t, c.lent, "an idle connection holds no large buffer")
	}
}

func TestBatchIsOneWriteAndOneRead(t *testing.T) {
	w, socket := mirror(nil)
	require.ErrorIs(t, w.Write([][]byte{{1}, make([]byte, MaxMessage+1)}), ErrTooLong)
	require.NoError(t, w.Write([][]byte{{1}, {2}, {3}}))
	require.Equal(t, 1, socket.writes)

	r, _ := mirror(bytes.NewReader(socket.sent))
	for i := range byte(3) {
		require.Equal(t, i > 0, r.Ready())
		got, err := r.Read()
		require.NoError(t, err)
		require.Equal(t, []byte{i + 1}, got)
	}
	require.False(t, r.Ready())
}

func TestDamageIsFinal(t *testing.T) {
	stream := encrypt(t, []byte("first"), []byte("other"))
	for i := range len(stream) / 2 {
		damaged := bytes.Clone(stream)
		damaged[i] ^= 1
		for _, input := range [][]byte{damaged, stream[:i]} {
			c, _ := mirror(bytes.NewReader(input))
			for range 2 {
				_, err := c.Read()
				require.Error(t, err)
			}
		}
	}
}

var alice, bob = curve.Scalar{31: 1}, curve.Scalar{31: 2}

func shake(dialler, acceptor *Identity, expected curve.Point) (seen curve.Point, err error) {
	near, far := net.Pipe()
	done := make(chan struct{})
	go func() {
		defer close(done)
		defer far.Close()
		if c, err := acceptor.Respond(far); err == nil {
			seen = c.Remote()
		}
	}()
	_, err = dialler.Initiate(near, expected)
	near.Close()
	<-done
	return seen, err
}

func TestHandshakeProvesBothKeys(t *testing.T) {
	a, b := NewIdentity(alice), NewIdentity(bob)
	seen, err := shake(a, b, b.Public())
	require.NoError(t, err)
	require.Equal(t, a.Public(), seen)

	seen, err = shake(a, b, a.Public())
	require.Error(t, err)
	require.Zero(t, seen)
}

// Without the keys, no input completes a handshake or yields a message that was not sent.
func FuzzForgery(f *testing.F) {
	a, b := NewIdentity(alice), NewIdentity(bob)
	actOne := &script{Reader: bytes.NewReader(nil)}
	_, _ = a.initiate(actOne, b.Public(), curve.Scalar{31: 3})
	f.Add(append(actOne.sent, make([]byte, 66)...))
	f.Add(encrypt(f, []byte("genuine")))
	f.Fuzz(func(t *testing.T, data []byte) {
		_, err := b.Respond(&script{Reader: bytes.NewReader(data)})
		require.Error(t, err)
		_, err = a.Initiate(&script{Reader: bytes.NewReader(data)}, b.Public())
		require.Error(t, err)
		c, _ := mirror(bytes.NewReader(data))
		if got, err := c.Read(); err == nil {
			require.Equal(t, "genuine", string(got))
		}
	})
}

func BenchmarkHandshake(b *testing.B) {
	dialler, acceptor := NewIdentity(alice), NewIdentity(bob)
	for b.Loop() {
		if _, err := shake(dialler, acceptor, acceptor.Public()); err != nil {
			b.Fatal(err)
		}
	}
}
