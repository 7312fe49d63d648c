package backup

import (
	"encoding/binary"
	"errors"
	"io"
)

const (
	// recordBytes is the usual size of a frame. maxFrame allows for one very large row.
	recordBytes = 256 << 10
	maxFrame    = 64 << 20
)

var errFrameTooLarge = errors.New("a frame is too large")

// writeFrame puts a body behind its length, as a big-endian uint32.
func writeFrame(w io.Writer, body []byte) error {
	if len(body) > maxFrame {
		return errFrameTooLarge
	}
	_, err := w.Write(append(binary.BigEndian.AppendUint32(nil, uint32(len(body))), body...))
	return err
}

func readFrame(r io.Reader) ([]byte, error) {
	var size uint32
	if err := binary.Read(r, binary.BigEndian, &size); err != nil {
		return nil, err
	}
	if size > maxFrame {
		return nil, errFrameTooLarge
	}
	body := make([]byte, size)
	_, err := io.ReadFull(r, body)
	return body, err
}
