package graph

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"

	"harborlane.example/spliced/internal/base/codec"
)

// A frame is a value's length and CRC32C, and then the value. The file and the links between machines carry frames.
const (
	frameHeader = 8
	maxFrame    = 16 << 20
)

var errDamaged = errors.New("a frame is damaged")

func writeFrame(w io.Writer, value any) (size int, err error) {
	body := codec.Marshal(value)
	frame := binary.BigEndian.AppendUint32(make([]byte, 0, frameHeader+len(body)), uint32(len(body)))
	frame = binary.BigEndian.AppendUint32(frame, crc32.Checksum(body, castagnoli))
	return w.Write(append(frame, body...))
}

// readFrame returns io.EOF only if the input ends between frames.
func readFrame(r io.Reader, value any) (size int, err error) {
	var header [frameHeader]byte
	if _, err := io.ReadFull(r, header[:]); err != nil {
		return 0, err
	}
	length := binary.BigEndian.Uint32(header[:])
	if length == 0 || length > maxFrame {
		return 0, errDamaged
	}
	body := make([]byte, length)
	if _, err := io.ReadFull(r, body); err != nil || crc32.Checksum(body, castagnoli) != binary.BigEndian.Uint32(header[4:]) {
		return 0, errDamaged
	}
	return frameHeader + len(body), codec.Unmarshal(body, value)
}
