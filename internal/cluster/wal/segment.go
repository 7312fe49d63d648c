package wal

import (
	"bufio"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A segment is a header and then frames, one for each sync, so only its last frame can be torn.
//
//	header: magic, version u32, number u64, length of the previous segment u64, checksum u32
//	frame:  length u32, checksum of the body u32, checksum of both and of their place u32, body
//	body:   records, each with a uvarint length in front
//
// Nothing that has been flushed is changed while it is needed. A torn tail is cut by the next segment's header.
//
// The header goes on with a salt u64 and a checksum of all before. The salt is random and is in both of a frame's
// checksums, so nothing else can pass for a frame: not zeros, nor what the file held before, nor bytes that a peer chose.
//
// A recycled segment lies over an old one. It has a magic of its own, and its header and each frame begin a block.
const (
	magic         = "splicesl"
	recycledMagic = "splicerc"
	// plainMagic marks a segment of formats 4 and 5 that has no salt.
	plainMagic       = "splicelg"
	version          = 1
	headerSize       = 32
	saltedHeaderSize = headerSize + 12
	frameHead        = 12
)

var (
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
	le         = binary.LittleEndian

	// ErrCorrupt means that something which had been flushed can no longer be read.
	ErrCorrupt = errors.New("stored data is missing or corrupt")
)

func checksum(b []byte) uint32 { return crc32.Checksum(b, castagnoli) }

// layout is how one segment's frames are placed and sealed.
type layout struct {
	number   uint64
	recycled bool
	plain    bool
	salt     uint64
}

func newLayout(number uint64, recycled bool) layout {
	var salt [8]byte
	rand.Read(salt[:])
	return layout{number: number, recycled: recycled, salt: le.Uint64(salt[:])}
}

// start returns where the first frame begins.
func (l layout) start() int64 {
	if l.plain {
		return headerSize
	}
	return l.next(saltedHeaderSize)
}

func (l layout) header(previousLength int64) []byte {
	b := []byte(magic)
	if l.recycled {
		b = []byte(recycledMagic)
	}
	b = le.AppendUint32(b, version)
	b = le.AppendUint64(b, l.number)
	b = le.AppendUint64(b, uint64(previousLength))
	b = le.AppendUint32(b, checksum(b))
	b = le.AppendUint64(b, l.salt)
	return le.AppendUint32(b, checksum(b))
}

// next returns where a frame begins, if what comes before it ends at an offset.
func (l layout) next(offset int64) int64 {
	if l.recycled {
		return wholeBlocks(offset)
	}
	return offset
}

func (l layout) bodySum(body []byte) uint32 { return checksum(body) ^ uint32(l.salt>>32) }

// placeSum ties a frame's head to its place, so that a copy of it inside a record is not a frame.
func (l layout) placeSum(head []byte, offset int64) uint32 {
	return checksum(head[:8]) ^ uint32(l.number*0x9e3779b1) ^ uint32(offset) ^ uint32(l.salt)
}

func (l layout) seal(frame []byte, offset int64) {
	le.PutUint32(frame, uint32(len(frame)-frameHead))
	le.PutUint32(frame[4:], l.bodySum(frame[frameHead:]))
	le.PutUint32(frame[8:], l.placeSum(frame, offset))
}

// segment is a file that is being read.
type segment struct {
	layout
	file           vfs.File
	path           string
	size           int64
	previousLength int64
	// last is the last thing that was read whole: the header, or a frame.
	last struct {
		offset int64
		data   []byte
	}
}

func (s *segment) corrupt(offset int64) error {
	return fmt.Errorf("%w: %s, at byte %d", ErrCorrupt, s.path, offset)
}

func (s *segment) readHeader() error {
	var b [saltedHeaderSize]byte
	if _, err := s.file.ReadAt(b[:min(s.size, saltedHeaderSize)], 0); err != nil {
		return err
	}
	s.recycled, s.plain = string(b[:8]) == recycledMagic, string(b[:8]) == plainMagic
	s.last.data = b[:headerSize]
	if !s.plain {
		s.salt, s.last.data = le.Uint64(b[headerSize:]), b[:]
		if s.size < saltedHeaderSize || le.Uint32(b[headerSize+8:]) != checksum(b[:headerSize+8]) {
			return s.corrupt(0)
		}
	}
	if string(b[:8]) != magic && !s.recycled && !s.plain || le.Uint32(b[28:]) != checksum(b[:28]) || le.Uint64(b[12:]) != s.number {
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
	return n, offset+frameHead+n <= limit && le.Uint32(head[8:]) == s.placeSum(head, offset)
}

// replay visits the records of every whole frame before limit, and returns where those frames end.
func (s *segment) replay(limit int64, visit func(record []byte) error) (int64, error) {
	offset := s.start()
	in := bufio.NewReaderSize(io.NewSectionReader(s.file, offset, limit-offset), 64<<10)
	var head [frameHead]byte
	var frame []byte
	for offset+frameHead <= limit {
		if _, err := io.ReadFull(in, head[:]); err != nil {
			return 0, err
		}
		n, ok := s.bodyLength(head[:], offset, limit)
		if !ok {
			break
		}
		frame = append(append(frame[:0], head[:]...), make([]byte, n)...)
		body := frame[frameHead:]
		if _, err := io.ReadFull(in, body); err != nil {
			return 0, err
		}
		if s.bodySum(body) != le.Uint32(head[4:]) {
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
		s.last.offset, s.last.data, frame = offset, frame, s.last.data
		end := offset + frameHead + n
		offset = s.next(end)
		if _, err := in.Discard(int(min(offset, limit) - end)); err != nil {
			return 0, err
		}
	}
	return offset, nil
}

// checkTorn fails if a whole frame follows the bad one at end: the bad one had then been flushed.
func (s *segment) checkTorn(end int64) error {
	in := bufio.NewReaderSize(io.NewSectionReader(s.file, end, s.size-end), 64<<10)
	for last, offset := end, s.next(end+1); offset+frameHead <= s.size; last, offset = offset, s.next(offset+1) {
		if _, err := in.Discard(int(offset - last)); err != nil {
			return err
		}
		head, err := in.Peek(frameHead)
		if err != nil {
			return err
		}
		n, ok := s.bodyLength(head, offset, s.size)
		// With no salt, zeros are an empty frame at one offset.
		if !ok || [frameHead]byte(head) == [frameHead]byte{} {
			continue
		}
		frame := make([]byte, frameHead+n)
		if _, err := s.file.ReadAt(frame, offset); err != nil {
			return err
		}
		if s.bodySum(frame[frameHead:]) == le.Uint32(frame[4:]) {
			return s.corrupt(end)
		}
	}
	return nil
}
