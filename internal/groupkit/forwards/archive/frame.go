package archive

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/groupkit/forwards"
)

// A frame is the length and the CRC of its body, in four bytes each, and then the body. In a segment, the body is a
// series of batches, each after its shard in two bytes and its length in four.
const (
	frameHeader = 8
	batchHeader = 6
)

var (
	errDamaged = errors.New("the file is damaged")
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
)

func appendFrame(data, body []byte) []byte {
	data = binary.BigEndian.AppendUint32(data, uint32(len(body)))
	return append(binary.BigEndian.AppendUint32(data, checksum(body)), body...)
}

// checksum is not zero for an empty body, so that a run of zeros is no frame.
func checksum(body []byte) uint32 { return crc32.Update(1, castagnoli, body) }

// readFrame returns a frame's body.
func readFrame(file io.ReaderAt, offset int64) ([]byte, error) {
	var header [frameHeader]byte
	if _, err := file.ReadAt(header[:], offset); err != nil {
		return nil, err
	}
	size := binary.BigEndian.Uint32(header[:])
	if size > maxQueued {
		return nil, errDamaged
	}
	body := make([]byte, size)
	if _, err := io.ReadFull(io.NewSectionReader(file, offset+frameHeader, int64(size)), body); err != nil {
		return nil, err
	}
	if checksum(body) != binary.BigEndian.Uint32(header[4:]) {
		return nil, errDamaged
	}
	return body, nil
}

func appendBatch(body []byte, shard group.Index, batch []byte) []byte {
	body = binary.BigEndian.AppendUint16(body, uint16(shard))
	return append(binary.BigEndian.AppendUint32(body, uint32(len(batch))), batch...)
}

// batchSize is that of the first batch, with its header.
func batchSize(body []byte) int64 { return batchHeader + int64(binary.BigEndian.Uint32(body[2:])) }

// eachBatch reuses one Batch, so visit must copy the forwards that it keeps.
func eachBatch(body []byte, visit func(group.Index, *forwards.Batch)) error {
	var b forwards.Batch
	for len(body) > 0 {
		if len(body) < batchHeader || batchSize(body) > int64(len(body)) {
			return errDamaged
		}
		b = forwards.Batch{Forwards: b.Forwards}
		if err := codec.Borrow(body[batchHeader:batchSize(body)], &b); err != nil {
			return err
		}
		visit(group.Index(binary.BigEndian.Uint16(body)), &b)
		body = body[batchSize(body):]
	}
	return nil
}
