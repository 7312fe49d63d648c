// Package lastword lets a process tell the next on its host how far its log had got. It does so in a file that is
// only in memory, and so outlasts a crash but does not go back with a disk.
package lastword

import (
	"encoding/binary"
	"errors"
	"io"
	"io/fs"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"harborlane.example/spliced/internal/cluster/store"
	"harborlane.example/spliced/internal/cluster/wal"
	"harborlane.example/spliced/internal/contract/group"
)

// The file is written whole at first, so that no later write can lack room. Its first page is:
//
//	lineage u64, segment u64, offset u64, and for each group a byte that says whether it is intact
const (
	size      = 4096
	reachedAt = 8
	groupsAt  = 24
)

// lifeFile, in the data directory, has the identity of the last lineage there.
const lifeFile = "LIFE"

// identity is a random number, or zero for none. Positions of the log compare only within one lineage, since a disk that goes back begins another.
type identity struct{ Lineage uint64 }

var le = binary.LittleEndian

// Word is one process's. It implements core.LastWord.
type Word struct {
	// WentBack says that the disk has a log, and not the one that the last process on this host left.
	WentBack bool
	// Short says that it is that very log, without some of what the process had flushed.
	Short bool
	// Uptime is a clock that all the host's processes share, and that nobody can set. A simulation has its own.
	Uptime func() time.Duration

	files vfs.FS
	path  string
	dir   *store.Directory
	id    identity
	// heir says that the disk is as the last process left it, so that its word stands.
	heir bool
	// intact has the page's byte for each group. Only that group's Core uses it.
	intact [size - groupsAt]byte
	// touches has the rest of the file, and is shared out in the same way.
	touches [touchesSize]byte

	file vfs.File
	fail func(error)
}

// Read takes what the last process left at path, if anything. end is the log's, which must not have begun a new segment:
// that would pass for progress at the next start, if this one were to die.
func Read(memory vfs.FS, path string, dir *store.Directory, end wal.Position) (*Word, error) {
	w := &Word{Uptime: uptime, files: memory, path: path, dir: dir}
	page := make([]byte, size+touchesSize)
	if !w.read(page) {
		return w, Forgo(dir)
	}
	reached := wal.Position{Segment: le.Uint64(page[reachedAt:]), Offset: int64(le.Uint64(page[reachedAt+8:]))}
	same := dir.Load(lifeFile, &w.id) == nil && w.id.Lineage != 0 && w.id.Lineage == le.Uint64(page)
	w.Short = same && end.Before(reached)
	w.heir = same && !w.Short
	w.WentBack = !w.heir && end != wal.Position{}
	if !w.heir {
		return w, w.void()
	}
	copy(w.intact[:], page[groupsAt:])
	copy(w.touches[:], page[size:])
	return w, nil
}

// Forgo takes the place of Read for a process that cannot see the page. It ends the disk's lineage, since
// the segments that it goes on to begin could bring an old log past what the page says.
func Forgo(dir *store.Directory) error {
	var id identity
	if err := dir.Load(lifeFile, &id); errors.Is(err, fs.ErrNotExist) || err == nil && id.Lineage == 0 {
		return nil
	}
	return dir.Save(lifeFile, identity{})
}

// void leaves a page that names no lineage, so that no disk is its heir.
func (w *Word) void() error {
	f, err := w.files.OpenReadWrite(w.path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = f.WriteAt(make([]byte, reachedAt), 0)
	return errors.Join(err, f.Close())
}

func (w *Word) read(page []byte) (found bool) {
	f, err := w.files.Open(w.path)
	if err != nil {
		return false
	}
	defer f.Close()
	n, _ := io.ReadFull(f, page)
	return n >= size
}

// Disinherit has Begin start a lineage, though the disk is as the last process left it.
func (w *Word) Disinherit() {
	w.heir = false
	clear(w.intact[:])
	clear(w.touches[:])
}

// Begin carries that word on if the disk is as it says. Otherwise it begins a lineage with a new name, which
// is a random number other than zero. fail must stop the machine.
func (w *Word) Begin(log *wal.Log, name uint64, fail func(error)) (err error) {
	if w.heir {
		err = w.inherit()
	} else {
		err = w.found(name)
	}
	if err == nil {
		w.fail = fail
		log.Watch(func(p wal.Position) { w.write(appendPosition(nil, p), reachedAt) })
	}
	return err
}

// inherit makes room for the touches, which a file of 0.4.0 lacks.
func (w *Word) inherit() (err error) {
	if w.file, err = w.files.OpenReadWrite(w.path, vfs.WriteCategoryUnspecified); err != nil {
		return err
	}
	if _, err := w.file.WriteAt(w.touches[:], size); err != nil { // A word that is not kept up would vouch for an old disk.
		return errors.Join(err, w.Close(), w.files.Remove(w.path))
	}
	return nil
}

// found writes to the disk first, so that a crash leaves no page that the disk seems to have gone back from.
func (w *Word) found(lineage uint64) (err error) {
	w.id = identity{lineage}
	if err := w.dir.Save(lifeFile, w.id); err != nil {
		return err
	}
	if w.file, err = w.files.Create(w.path, vfs.WriteCategoryUnspecified); err != nil {
		return err
	}
	page := make([]byte, size+touchesSize)
	le.PutUint64(page, lineage)
	if _, err := w.file.Write(page); err != nil {
		return errors.Join(err, w.Close())
	}
	return nil
}

func appendPosition(b []byte, p wal.Position) []byte {
	return le.AppendUint64(le.AppendUint64(b, p.Segment), uint64(p.Offset))
}

// Lineage names the series of processes of which each found all that the last had flushed.
func (w *Word) Lineage() uint64 { return w.id.Lineage }

// Intact returns what this lineage last noted of a group, or false.
func (w *Word) Intact(g group.Index) bool { return int(g) < len(w.intact) && w.intact[g] != 0 }

// Note says whether a group is intact.
func (w *Word) Note(g group.Index, intact bool) {
	if int(g) >= len(w.intact) {
		return
	}
	w.intact[g] = 0
	if intact {
		w.intact[g] = 1
	}
	w.write([]byte{w.intact[g]}, groupsAt+int(g))
}

// write takes the word away if it fails, since an old one would vouch for an old disk.
func (w *Word) write(b []byte, at int) {
	if err := writeInMemory(w.file, b, at); err != nil {
		w.fail(errors.Join(err, w.files.Remove(w.path)))
	}
}

// Close leaves the word for the next process.
func (w *Word) Close() error { return w.file.Close() }
