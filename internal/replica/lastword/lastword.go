// Package lastword lets a process tell the next on its host how far its log had got. It does so in a file that is
// only in memory, and so outlasts a crash but does not go back with a disk.
package lastword

import (
	"cmp"
	"encoding/binary"
	"errors"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"

	"harborlane.example/spliced/internal/group"
	"harborlane.example/spliced/internal/store"
	"harborlane.example/spliced/internal/wal"
)

// The file is one page, so that no write can lack room:
//
//	line u64, life u64, segment u64, offset u64, and for each group a byte that says whether it is in Raft
const (
	size      = 4096
	lifeAt    = 8
	reachedAt = 16
	groupsAt  = 32
)

// lifeFile, in the data directory, has the identity of the last run there.
const lifeFile = "LIFE"

// identity is two random numbers. Line is drawn once for a directory, so positions of its log compare only within one.
type identity struct{ Line, Life uint64 }

var le = binary.LittleEndian

// Word is one life's. It implements core.LastWord.
type Word struct {
	// WentBack says that the disk lacks what an earlier life flushed to it.
	WentBack bool

	files vfs.FS
	path  string
	dir   *store.Directory
	log   *wal.Log
	id    identity
	// earlier is the last life's page, if the disk is as that left it, and otherwise zeros.
	earlier [size]byte

	file vfs.File
	fail func(error)
}

// Read takes what the last life left at path, if anything. The log must have just been opened.
func Read(memory vfs.FS, path string, dir *store.Directory, log *wal.Log) *Word {
	w := &Word{files: memory, path: path, dir: dir, log: log}
	var page [size]byte
	if dir.Load(lifeFile, &w.id) != nil || w.read(page[:]) != nil || le.Uint64(page[:]) != w.id.Line {
		return w
	}
	w.WentBack = log.Recovered().Before(wal.Position{Segment: le.Uint64(page[reachedAt:]), Offset: int64(le.Uint64(page[reachedAt+8:]))})
	if !w.WentBack && le.Uint64(page[lifeAt:]) == w.id.Life {
		w.earlier = page
	}
	return w
}

func (w *Word) read(page []byte) error {
	f, err := w.files.Open(w.path)
	if err != nil {
		return err
	}
	defer f.Close()
	_, err = io.ReadFull(f, page)
	return err
}

// Begin replaces that with the word of a new life, which is a random number. fail must stop the machine.
func (w *Word) Begin(life uint64, fail func(error)) (err error) {
	w.id, w.fail = identity{cmp.Or(w.id.Line, life), life}, fail
	if w.file, err = w.files.Create(w.path, vfs.WriteCategoryUnspecified); err != nil {
		return err
	}
	head := appendPosition(le.AppendUint64(le.AppendUint64(nil, w.id.Line), life), w.log.Recovered())
	if _, err = w.file.Write(append(head, make([]byte, size-len(head))...)); err == nil {
		err = w.dir.Save(lifeFile, w.id)
	}
	if err != nil {
		return errors.Join(err, w.Close())
	}
	w.log.Watch(func(p wal.Position) { w.write(appendPosition(nil, p), reachedAt) })
	return nil
}

func appendPosition(b []byte, p wal.Position) []byte {
	return le.AppendUint64(le.AppendUint64(b, p.Segment), uint64(p.Offset))
}

// Life names this run of the process.
func (w *Word) Life() uint64 { return w.id.Life }

// Intact returns the last life if it ended in a group's Raft and the disk has all that it flushed, and otherwise zero.
func (w *Word) Intact(g group.Index) uint64 {
	if at := groupsAt + int(g); at < size && w.earlier[at] != 0 {
		return le.Uint64(w.earlier[lifeAt:])
	}
	return 0
}

// Note says whether this life is in a group's Raft.
func (w *Word) Note(g group.Index, in bool) {
	b := []byte{0}
	if in {
		b[0] = 1
	}
	if at := groupsAt + int(g); at < size {
		w.write(b, at)
	}
}

// write takes the word away if it fails, since an old one would vouch for an old disk.
func (w *Word) write(b []byte, at int) {
	if _, err := w.file.WriteAt(b, int64(at)); err != nil {
		w.fail(errors.Join(err, w.files.Remove(w.path)))
	}
}

// Close leaves the word for the next life.
func (w *Word) Close() error { return w.file.Close() }
