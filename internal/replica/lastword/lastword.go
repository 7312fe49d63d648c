// Package lastword lets a process tell the next on its host how far its log had got. It does so in a file that is
// only in memory, and so outlasts a crash but does not go back with a disk.
package lastword

import (
	"encoding/binary"
	"errors"
	"io"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"harborlane.example/spliced/internal/group"
	"harborlane.example/spliced/internal/store"
	"harborlane.example/spliced/internal/wal"
)

// The file is one page, so that no write can lack room:
//
//	life u64, segment u64, offset u64, and for each group a byte that says whether it is in Raft
const (
	size      = 4096
	reachedAt = 8
	groupsAt  = 24
)

// lifeFile, in the data directory, has the life that last ran there.
const lifeFile = "LIFE"

var le = binary.LittleEndian

// Word is one life's. It implements core.LastWord.
type Word struct {
	files vfs.FS
	path  string
	file  vfs.File
	fail  func(error)
	life  uint64
	// earlier is the last life's page, if the disk is as that left it, and otherwise zeros.
	earlier [size]byte
}

// Begin reads what the last life left at path, and begins that of a new one, which is a random number. The log must
// have just been opened. fail must stop the machine.
func Begin(memory vfs.FS, path string, dir *store.Directory, log *wal.Log, life uint64, fail func(error)) (*Word, error) {
	w := &Word{files: memory, path: path, fail: fail, life: life}
	if !w.inherit(dir, log.Recovered()) {
		clear(w.earlier[:])
	}
	var err error
	if w.file, err = memory.Create(path, vfs.WriteCategoryUnspecified); err != nil {
		return nil, err
	}
	page := make([]byte, size)
	le.PutUint64(page, life)
	if _, err := w.file.Write(page); err != nil {
		return nil, errors.Join(err, w.Close())
	}
	if err := dir.Save(lifeFile, life); err != nil {
		return nil, errors.Join(err, w.Close())
	}
	log.Watch(w.reached)
	return w, nil
}

func (w *Word) inherit(dir *store.Directory, found wal.Position) bool {
	f, err := w.files.Open(w.path)
	if err != nil {
		return false
	}
	defer f.Close()
	var life uint64
	if _, err := io.ReadFull(f, w.earlier[:]); err != nil || dir.Load(lifeFile, &life) != nil {
		return false
	}
	reached := wal.Position{Segment: le.Uint64(w.earlier[reachedAt:]), Offset: int64(le.Uint64(w.earlier[reachedAt+8:]))}
	return life == le.Uint64(w.earlier[:]) && !found.Before(reached)
}

// Life names this run of the process.
func (w *Word) Life() uint64 { return w.life }

// Intact returns the last life if it ended in a group's Raft and the disk has all that it flushed, and otherwise zero.
func (w *Word) Intact(g group.Index) uint64 {
	if at := groupsAt + int(g); at < size && w.earlier[at] != 0 {
		return le.Uint64(w.earlier[:])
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

func (w *Word) reached(p wal.Position) {
	w.write(le.AppendUint64(le.AppendUint64(make([]byte, 0, 16), p.Segment), uint64(p.Offset)), reachedAt)
}

func (w *Word) write(b []byte, at int) {
	if _, err := w.file.WriteAt(b, int64(at)); err != nil {
		w.fail(errors.Join(err, w.remove()))
	}
}

func (w *Word) remove() error {
	if err := w.files.Remove(w.path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// Close leaves nothing behind. A machine that stops in good order has had a silent one sidelined.
func (w *Word) Close() error { return errors.Join(w.remove(), w.file.Close()) }
