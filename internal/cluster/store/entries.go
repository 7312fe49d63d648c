package store

import (
	"encoding/binary"
	"iter"
	"slices"
)

var le = binary.LittleEndian

// An entry is a byte of flags, the place of its value, the length of its key u32, and the key. A free one has the next
// on its list instead of a place.
type entry []byte

const (
	entryHead = 17
	usualKey  = 23
)

const (
	free = 1 << iota
	// created says that nothing under this table has the key, so that a deletion need leave no trace.
	created
)

func (e entry) key() []byte {
	end := entryHead + int(le.Uint32(e[13:]))
	return e[entryHead:end:end]
}

func (e entry) place() place { return place{le.Uint32(e[1:]), le.Uint32(e[5:]), le.Uint32(e[9:])} }

func (e entry) setPlace(p place) {
	le.PutUint32(e[1:], p.chunk)
	le.PutUint32(e[5:], p.start)
	le.PutUint32(e[9:], p.length)
}

// entries is the memory of a table's entries. It is in pages, so that it grows without a copy.
//
// An entry's address is its page's number over its offset, plus one. Only a page of one entry is longer than pageBytes.
type entries struct {
	pages [][]byte
	// vacant begins a list of the free entries for each length of key.
	vacant []uint64
	// Entries up to the address fixed are never reused, so even a free one keeps its key.
	fixed uint64
	bytes int
}

const (
	pageBits  = 15
	pageBytes = 1 << pageBits
)

func (s *entries) at(address uint64) entry {
	return s.pages[(address-1)>>pageBits][(address-1)%pageBytes:]
}

// end is below the address of every entry that is yet to be appended, and below no other.
func (s *entries) end() uint64 {
	if len(s.pages) == 0 {
		return 0
	}
	last := len(s.pages) - 1
	return uint64(last<<pageBits + min(len(s.pages[last]), pageBytes))
}

// since visits the live entries that lie beyond an earlier end.
func (s *entries) since(end uint64) iter.Seq2[uint64, entry] {
	return func(yield func(uint64, entry) bool) {
		for number, offset := end>>pageBits, end%pageBytes; number < uint64(len(s.pages)); number, offset = number+1, 0 {
			for page := s.pages[number]; offset < uint64(len(page)); {
				e := entry(page[offset:])
				if e[0]&free == 0 && !yield(number<<pageBits+offset+1, e) {
					return
				}
				offset += entryHead + uint64(len(e.key()))
			}
		}
	}
}

// add makes an entry for a key that is deleted.
func (s *entries) add(key []byte, flags byte) (address uint64) {
	if len(key) < len(s.vacant) && s.vacant[len(key)] != 0 {
		address = s.vacant[len(key)]
		s.vacant[len(key)] = le.Uint64(s.at(address)[1:])
	} else {
		address = s.extend(entryHead + len(key))
	}
	e := s.at(address)
	e[0] = flags
	e.setPlace(place{})
	le.PutUint32(e[13:], uint32(len(key)))
	copy(e[entryHead:], key)
	return address
}

func (s *entries) extend(size int) (address uint64) {
	if len(s.pages) == 0 {
		s.pages = append(s.pages, nil) // The first grows as it fills, since a phone's table has few rows.
	}
	if used := len(s.pages[len(s.pages)-1]); used > 0 && used+size > pageBytes {
		s.pages = append(s.pages, make([]byte, 0, pageBytes))
	}
	address = s.end() + 1
	page := &s.pages[len(s.pages)-1]
	*page, s.bytes = slices.Grow(*page, size)[:len(*page)+size], s.bytes+size
	return address
}

func (s *entries) remove(address uint64) {
	e := s.at(address)
	e[0] = free
	if address <= s.fixed {
		return
	}
	length := len(e.key())
	for len(s.vacant) <= length {
		s.vacant = append(s.vacant, 0)
	}
	le.PutUint64(e[1:], s.vacant[length])
	s.vacant[length] = address
}

// fix keeps the present keys where they are for good.
func (s *entries) fix() {
	s.fixed = s.end()
	clear(s.vacant)
}

// copy returns entries that can only be read, and that later writes to these do not change.
func (s *entries) copy() entries {
	pages := make([][]byte, len(s.pages))
	for i, page := range s.pages {
		pages[i] = slices.Clone(page)
	}
	return entries{pages: pages}
}

// reset forgets all entries, and keeps one page.
func (s *entries) reset() {
	if len(s.pages) > 0 {
		clear(s.pages[1:])
		s.pages = append(s.pages[:0], s.pages[0][:0])
	}
	clear(s.vacant)
	s.fixed, s.bytes = 0, 0
}
