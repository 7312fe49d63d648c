package electrum

import (
	"bytes"
	"encoding/binary"
	"errors"
	"os"
	"slices"
	"time"

	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/chain/consensus"
)

const headerSize = wire.MaxBlockHeaderPayload

// headers is a checked run of headers, with the bytes of each for its Merkle root. It is immutable.
type headers struct {
	*consensus.Headers
	raw []byte
}

// newHeaders begins a run with the first header of a difficulty period.
func newHeaders(network *consensus.Network, base int32, raw []byte) (*headers, error) {
	if len(raw) < headerSize {
		return nil, errors.New("there is no header")
	}
	first, _ := decodeHeaders(raw[:headerSize])
	checked, err := network.NewHeaders(base, &first[0])
	if err != nil {
		return nil, err
	}
	return (&headers{checked, raw[:headerSize]}).extend(base, raw[headerSize:])
}

func (h *headers) extend(fork int32, raw []byte) (*headers, error) {
	more, err := decodeHeaders(raw)
	if err != nil {
		return nil, err
	}
	checked, err := h.ExtendAhead(fork, more, time.Now().Add(chain.SlowClock))
	if err != nil {
		return nil, err
	}
	return &headers{checked, slices.Concat(h.raw[:h.offset(fork+1)], raw)}, nil
}

func (h *headers) prepend(raw []byte) (*headers, error) {
	period, err := decodeHeaders(raw)
	if err != nil {
		return nil, err
	}
	checked, err := h.Prepend(period)
	if err != nil {
		return nil, err
	}
	return &headers{checked, slices.Concat(raw, h.raw)}, nil
}

func (h *headers) offset(height int32) int { return int(height-h.Base()) * headerSize }

func (h *headers) at(height int32) *wire.BlockHeader {
	header := new(wire.BlockHeader)
	_ = header.Deserialize(bytes.NewReader(h.raw[h.offset(height):])) // Any 80 bytes are a header.
	return header
}

func (h *headers) cursor(height int32) chain.Cursor {
	return chain.Cursor{Height: height, Hash: h.Hash(height)}
}

// tip is zero for nil headers.
func (h *headers) tip() chain.Cursor {
	if h == nil {
		return chain.Cursor{}
	}
	return h.cursor(h.Height())
}

func (h *headers) spans(height int32) bool {
	return h != nil && height >= h.Base() && height <= h.Height()
}

func (h *headers) has(at chain.Cursor) bool {
	return h.spans(at.Height) && h.Hash(at.Height) == at.Hash
}

// pace is chain.Pace of the last blocks.
func (h *headers) pace() time.Duration {
	const enough = 64
	var stamps []time.Time
	for height := max(h.Base(), h.Height()-enough); height <= h.Height(); height++ {
		stamps = append(stamps, h.at(height).Timestamp)
	}
	return chain.Pace(stamps)
}

// headerFile spares a start the download of the headers since the anchor. It holds the first one's height and then their bytes.
// It is never flushed, since all of it is checked when it is read, and can be downloaded again.
type headerFile struct {
	path string
	// base and last say what is in it.
	base int32
	last chain.Cursor
}

// The height is written twice, since nothing in a header would show damage to it.
const filePrefix = 8

// load returns nil unless the file is whole.
func (f *headerFile) load(network *consensus.Network) *headers {
	data, err := os.ReadFile(f.path)
	if err != nil || len(data) < filePrefix || binary.BigEndian.Uint32(data) != ^binary.BigEndian.Uint32(data[4:]) {
		return nil
	}
	h, err := newHeaders(network, int32(binary.BigEndian.Uint32(data)), data[filePrefix:])
	if err != nil {
		return nil
	}
	f.base, f.last = h.Base(), h.tip()
	return h
}

// save appends, unless there has been a reorg or the first header has changed. Those before the anchor are kept until the lowest reader
// has passed it, so that a restore downloads them only once, however often it is stopped.
func (f *headerFile) save(network *consensus.Network, h *headers, lowest int32) error {
	if h == nil {
		return nil
	}
	base, mode := h.Base(), os.O_APPEND
	if anchor, _ := network.Anchor(h.Height()); lowest >= anchor {
		base = max(anchor, base)
	}
	if base == f.base && h.tip() == f.last {
		return nil
	}
	var data []byte
	if base == f.base && h.has(f.last) {
		data = h.raw[h.offset(f.last.Height+1):]
	} else {
		data = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(nil, uint32(base)), ^uint32(base))
		data, mode = append(data, h.raw[h.offset(base):]...), os.O_TRUNC
	}
	f.base, f.last = base, h.tip()
	file, err := os.OpenFile(f.path, os.O_WRONLY|os.O_CREATE|mode, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	return errors.Join(err, file.Close())
}
