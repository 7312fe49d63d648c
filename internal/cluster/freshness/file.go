package freshness

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"harborlane.example/spliced/internal/cluster/store"
	"harborlane.example/spliced/internal/cluster/wal"
)

// The mark's file has two slots, in blocks of their own, which are written in turn. A power cut can tear one write,
// and the other slot then holds the record before it.
//
//	slot:      sequence u64, standing, machines u32, drained u8, checksum u32, interlude, checksum u32, 128 forebear points, checksum u32
//	interlude: standing, point, open u8, by a copy u8, word u8
//	standing:  point, superseded point
//	point:     lineage u64, segment u64, offset u64
//
// The first two checksums cover all the fields before them. 0.4.0 writes only as far as the first, which voids the interlude.
// The last covers only the forebears, so that a torn write which does not change them leaves them whole.
const (
	slots      = 2
	slotStride = 4096
	headSize   = 65
	// The interlude ends within the first sector, so that no power cut voids it alone.
	middleEnd = headSize + 79
	pointSize = 24
	slotSize  = middleEnd + len(forebears{})*pointSize + 4

	// Category is the one in which the file is opened. Unlike others, it is overwritten in place.
	Category vfs.DiskWriteCategory = "freshness-mark"
)

var le = binary.LittleEndian

// record is what a slot holds.
type record struct {
	sequence uint64
	standing
	cluster   Cluster
	interlude interlude
	forebears forebears
}

// standing is what a directory is judged by.
type standing struct {
	point
	// superseded is the mark that proved the running directory stale, until the node has gone on from that directory for good.
	superseded point
}

func (r *record) appendTo(b []byte) []byte {
	b = appendStanding(le.AppendUint64(b, r.sequence), r.standing)
	b = appendBool(le.AppendUint32(b, uint32(r.cluster.Machines)), r.cluster.Drained)
	sum, i := crc32.ChecksumIEEE(b), &r.interlude
	b = appendPoint(appendStanding(le.AppendUint32(b, sum), i.before), i.origin)
	b = append(appendBool(appendBool(b, i.open), i.byCopy), byte(i.word))
	b = le.AppendUint32(b, crc32.Update(sum, crc32.IEEETable, b[headSize:]))
	for _, p := range r.forebears {
		b = appendPoint(b, p)
	}
	return le.AppendUint32(b, crc32.ChecksumIEEE(b[middleEnd:]))
}

func appendBool(b []byte, set bool) []byte {
	if set {
		return append(b, 1)
	}
	return append(b, 0)
}

func appendStanding(b []byte, s standing) []byte {
	return appendPoint(appendPoint(b, s.point), s.superseded)
}

func parseStanding(b []byte) standing { return standing{parsePoint(b), parsePoint(b[24:])} }

func appendPoint(b []byte, p point) []byte {
	return le.AppendUint64(le.AppendUint64(le.AppendUint64(b, p.Lineage), p.End.Segment), uint64(p.End.Offset))
}

func parsePoint(b []byte) point {
	return point{le.Uint64(b), wal.Position{Segment: le.Uint64(b[8:]), Offset: int64(le.Uint64(b[16:]))}}
}

func parseSlot(b *[slotSize]byte) (r record, whole bool) {
	r = record{sequence: le.Uint64(b[:]), standing: parseStanding(b[8:]), cluster: Cluster{Machines: int(le.Uint32(b[56:])), Drained: b[60] != 0}}
	sum, i, f := crc32.ChecksumIEEE(b[:61]), b[headSize:middleEnd-4], b[middleEnd:slotSize-4]
	if le.Uint32(b[middleEnd-4:]) == crc32.Update(sum, crc32.IEEETable, i) {
		r.interlude = interlude{before: parseStanding(i), origin: parsePoint(i[48:]), open: i[72] != 0, byCopy: i[73] != 0, word: word(i[74])}
	}
	if le.Uint32(b[slotSize-4:]) == crc32.ChecksumIEEE(f) {
		for n := range r.forebears {
			r.forebears[n] = parsePoint(f[n*pointSize:])
		}
	}
	return r, le.Uint32(b[61:]) == sum
}

// readRecord returns the newest whole record, or the zero record if there is none.
func readRecord(files vfs.FS, path string) (newest record, err error) {
	f, err := files.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return record{}, nil
	} else if err != nil {
		return record{}, err
	}
	defer f.Close()
	for i := range int64(slots) {
		var slot [slotSize]byte
		if _, err := f.ReadAt(slot[:], i*slotStride); err != nil && !errors.Is(err, io.EOF) {
			return record{}, err
		}
		if r, whole := parseSlot(&slot); whole && r.sequence > newest.sequence {
			newest = r
		}
	}
	return newest, nil
}

// file is a mark that only this process writes.
type file struct {
	vfs.File
	lock io.Closer
	// sequence is that of the last record that is known to be durable.
	sequence uint64
	slot     [slotSize]byte
}

// openFile takes a lock, so that a copy which is started beside the running node cannot take the mark from it.
func openFile(files vfs.FS, path string) (*file, error) {
	folder := files.PathDir(path)
	if err := store.MakeDurably(files, folder); err != nil {
		return nil, err
	}
	lock, err := files.Lock(path + ".lock")
	if err != nil {
		return nil, &fs.PathError{Op: "lock", Path: path, Err: err}
	}
	opened, err := files.OpenReadWrite(path, Category)
	if err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	f := &file{File: opened, lock: lock}
	if err := wal.SyncDir(files, folder); err != nil {
		return nil, errors.Join(err, f.Close())
	}
	return f, nil
}

// put makes a record durable. After a failure it uses the same slot again, so that the other stays whole.
func (f *file) put(r record) error {
	r.sequence = f.sequence + 1
	if _, err := f.WriteAt(r.appendTo(f.slot[:0]), int64(r.sequence%slots)*slotStride); err != nil {
		return err
	}
	if err := f.SyncData(); err != nil {
		return err
	}
	f.sequence++
	return nil
}

func (f *file) Close() error { return errors.Join(f.File.Close(), f.lock.Close()) }
