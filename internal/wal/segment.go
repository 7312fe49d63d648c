package wal

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A segment is a header and then frames, one for each flush, so only its last frame can be torn.
//
//	header: magic, version u32, number u64, length of the previous segment u64, checksum u32
//	frame:  length u32, checksum of the body u32, checksum of both and of their place u32, body
//	body:   records, each with a uvarint length in front
//
// Files are never shortened or rewritten. A torn tail is cut by the next segment's header.
const (
	magic      = "splicelg"
	version    = 1
	headerSize = 32
	frameHead  = 12
)

var (
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
	le         = binary.LittleEndian

	// ErrCorrupt means that something which had been flushed can no longer be read.
	ErrCorrupt = errors.New("stored data is missing or corrupt")
)

func checksum(b []byte) uint32 { return crc32.Checksum(b, castagnoli) }

func encodeHeader(number uint64, previousLength int64) []byte {
	b := le.AppendUint32([]byte(magic), version)
	b = le.AppendUint64(b, number)
	b = le.AppendUint64(b, uint64(previousLength))
	return le.AppendUint32(b, checksum(b))
}

// placeSum ties a frame's head to its place, so that a copy of it inside a record is not a frame.
func placeSum(head []byte, number uint64, offset int64) uint32 {
	return checksum(head[:8]) ^ uint32(number*0x9e3779b1) ^ uint32(offset)
}

func sealFrame(frame []byte, number uint64, offset int64) {
	le.PutUint32(frame, uint32(len(frame)-frameHead))
	le.PutUint32(frame[4:], checksum(frame[frameHead:]))
	le.PutUint32(frame[8:], placeSum(frame, number, offset))
}

// segment is a file that is being read.
type segment struct {
	file           vfs.File
	path           string
	number         uint64
	size           int64
	previousLength int64
}

func (s *segment) corrupt(offset int64) error {
	return fmt.Errorf("%w: %s, at byte %d", ErrCorrupt, s.path, offset)
}

func (s *segment) readHeader() error {
	var b [headerSize]byte
	if _, err := s.file.ReadAt(b[:], 0); err != nil {
		return err
	}
	if string(b[:8]) != magic || le.Uint32(b[28:]) != checksum(b[:28]) || le.Uint64(b[12:]) != s.number {
		return s.corrupt(0)
	}
	if v := le.Uint32(b[8:]); v != version {
		return fmt.Errorf("%s has format version %d, and this program reads version %d", s.path, v, version)
	}
	s.previousLength = int64(le.Uint64(b[20:]))
	return nil
}

// bodyLength reports whether head, found at offset, begins a frame that ends by limit.
func (s *segment) bodyLength(head []byte, offset, limit int64) (int64, bool) {
	n := int64(le.Uint32(head))
	return n, offset+frameHead+n <= limit && le.Uint32(head[8:]) == placeSum(head, s.number, offset)
}

// replay visits the records of every whole frame before limit, and returns where those frames end.
func (s *segment) replay(limit int64, visit func(record []byte) error) (int64, error) {
	in := bufio.NewReaderSize(io.NewSectionReader(s.file, headerSize, limit-headerSize), 64<<10)
	var head [frameHead]byte
	var body []byte
	offset := int64(headerSize)
	for offset+frameHead <= limit {
		if _, err := io.ReadFull(in, head[:]); err != nil {
			return 0, err
		}
		n, ok := s.bodyLength(head[:], offset, limit)
		if !ok {
			break
		}
		body = append(body[:0], make([]byte, n)...)
		if _, err := io.ReadFull(in, body); err != nil {
			return 0, err
		}
		if checksum(body) != le.Uint32(head[4:]) {
			break
		}
		for rest := body; len(rest) > 0; {
			size, k := binary.Uvarint(rest)
			if k <= 0 || size > uint64(len(rest)-k) {
				return 0, s.corrupt(offset)
			}
			if err := visit(rest[k:][:size]); err != nil {
				return 0, fmt.Errorf("%s, at byte %d: %w", s.path, offset, err)
			}
			rest = rest[k:][size:]
		}
		offset += frameHead + n
	}
	return offset, nil
}

// checkTorn fails if a whole frame follows the bad one at end: the bad one had then been flushed.
func (s *segment) checkTorn(end int64) error {
	if end == s.size {
		return nil
	}
	tail := make([]byte, s.size-end)
	if _, err := s.file.ReadAt(tail, end); err != nil {
		return err
	}
	for i := 1; i+frameHead <= len(tail); i++ {
		n, ok := s.bodyLength(tail[i:], end+int64(i), s.size)
		if ok && checksum(tail[i+frameHead:][:n]) == le.Uint32(tail[i+4:]) {
			return s.corrupt(end)
		}
	}
	return nil
}
