package backup

import (
	"bufio"
	"bytes"
	"crypto/cipher"
	"crypto/rand"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"time"

	"golang.org/x/crypto/chacha20poly1305"

	"harborlane.example/spliced/internal/base/format"
	"harborlane.example/spliced/internal/bolt/keys"
	"harborlane.example/spliced/internal/cluster/replica"
)

// A backup file must open in every later release. It has a line that names its layout, a line of JSON with its Header,
// and then frames. Each frame is sealed with ChaCha20-Poly1305 under its number, and a key that comes from the seed and
// the header's line. So nothing in the file can be changed, dropped or moved unnoticed. Inside, a frame's first byte is its kind.
const (
	magic  = "spliced backup "
	layout = "1\n"

	// groupFrame begins a group, with its replica.Origin in big-endian binary. Each rowsFrame that follows has a record of package store.
	groupFrame = 'g'
	rowsFrame  = 'r'
	endFrame   = 'e'

	maxHeader = 4096
)

// Header says whose backup a file is. It is not encrypted.
type Header struct {
	NodeID  string        `json:"node_id"`
	Network string        `json:"network"`
	Hub     bool          `json:"hub"`
	Shards  int           `json:"shards"`
	Format  format.Number `json:"format"`
	TakenAt time.Time     `json:"taken_at"`
	// Salt gives each file its own key.
	Salt string `json:"salt"`
}

// The ways in which a file can be unfit.
var (
	ErrNotABackup = errors.New("it is not a file that `spliced backup` wrote")
	ErrTruncated  = errors.New("it is cut short, so the backup was interrupted or has not been copied whole")
	ErrDamaged    = errors.New("it is damaged")
	ErrForeign    = errors.New("it is another node's backup")
	ErrTooNew     = errors.New("a later release wrote it; use that release")
)

// sealer numbers the frames of one file.
type sealer struct {
	aead   cipher.AEAD
	frames uint64
}

func newSealer(ring *keys.Ring, header []byte) (sealer, error) {
	key := ring.Secret("backup file", header)
	aead, err := chacha20poly1305.New(key[:])
	return sealer{aead: aead}, err
}

func (s *sealer) nextNonce() []byte {
	s.frames++
	return binary.BigEndian.AppendUint64(make([]byte, chacha20poly1305.NonceSize-8), s.frames)
}

type writer struct {
	sealer
	out io.Writer
}

func newWriter(out io.Writer, ring *keys.Ring, h Header) (*writer, error) {
	h.NodeID, h.Salt = ring.NodeID().String(), rand.Text()
	header, err := json.Marshal(h)
	if err != nil {
		return nil, err
	}
	header = append(header, '\n')
	if _, err := io.WriteString(out, magic+layout+string(header)); err != nil {
		return nil, err
	}
	s, err := newSealer(ring, header)
	return &writer{s, out}, err
}

func (w *writer) write(kind byte, body []byte) error {
	return writeFrame(w.out, w.aead.Seal(nil, w.nextNonce(), append([]byte{kind}, body...), nil))
}

func (w *writer) beginGroup(from replica.Origin) error {
	body, err := binary.Append(nil, binary.BigEndian, from)
	if err != nil {
		return err
	}
	return w.write(groupFrame, body)
}

// Reader reads a backup file once, in bounded memory.
type Reader struct {
	Header
	sealer
	in *bufio.Reader
	// kind and body are those of the frame that was read last.
	kind byte
	body []byte
}

// NewReader reads the header, and checks that the backup is this seed's and that this program can open it.
func NewReader(file io.Reader, ring *keys.Ring) (*Reader, error) {
	r := &Reader{in: bufio.NewReaderSize(file, maxHeader)}
	start, err := r.in.Peek(len(magic))
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	} else if string(start) != magic {
		return nil, ErrNotABackup
	}
	first, err := r.readLine()
	switch {
	case err != nil:
		return nil, err
	case bytes.HasSuffix(first, []byte("\r\n")):
		return nil, fmt.Errorf("%w: it was copied as text, which has changed its line ends; copy the original as binary", ErrDamaged)
	case string(first) != magic+layout:
		return nil, ErrTooNew
	}
	header, err := r.readLine()
	switch {
	case err != nil:
		return nil, err
	case json.Unmarshal(header, &r.Header) != nil:
		return nil, fmt.Errorf("%w in its header", ErrDamaged)
	case r.NodeID != ring.NodeID().String():
		return nil, fmt.Errorf("%w: it names node %q on %q, and the seed is that of %s", ErrForeign, r.NodeID, r.Network, ring.NodeID())
	}
	if r.sealer, err = newSealer(ring, header); err != nil {
		return nil, err
	}
	if err := r.next(); err != nil { // The first frame vouches for the header.
		return nil, err
	}
	if r.Format > format.Newest {
		return nil, ErrTooNew
	}
	return r, nil
}

func (r *Reader) readLine() ([]byte, error) {
	line, err := r.in.ReadSlice('\n')
	if errors.Is(err, bufio.ErrBufferFull) {
		return nil, fmt.Errorf("%w in its header", ErrDamaged)
	}
	return line, explainEnd(err)
}

func explainEnd(err error) error {
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return ErrTruncated
	}
	return err
}

func (r *Reader) next() error {
	sealed, err := readFrame(r.in)
	if err != nil && !errors.Is(err, errFrameTooLarge) {
		return explainEnd(err)
	}
	frame, err := r.aead.Open(sealed[:0], r.nextNonce(), sealed, nil)
	if err != nil || len(frame) == 0 {
		return fmt.Errorf("%w: part %d fails its checksum", ErrDamaged, r.frames)
	}
	r.kind, r.body = frame[0], frame[1:]
	return nil
}

// Groups is a replica.Backup. It succeeds only if the file is whole.
func (r *Reader) Groups(visit func(replica.Origin, replica.Rows) error) error {
	for r.kind == groupFrame {
		var from replica.Origin
		if _, err := binary.Decode(r.body, binary.BigEndian, &from); err != nil {
			return fmt.Errorf("%w: %w", ErrDamaged, err)
		}
		if err := visit(from, r.rows); err != nil {
			return err
		}
	}
	if _, err := r.in.Peek(1); r.kind != endFrame || err == nil {
		return fmt.Errorf("%w: something unknown follows its last group", ErrDamaged)
	}
	return nil
}

func (r *Reader) rows(write func(record []byte) error) error {
	for {
		if err := r.next(); err != nil || r.kind != rowsFrame {
			return err
		}
		if err := write(r.body); err != nil {
			return err
		}
	}
}
