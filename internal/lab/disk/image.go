package disk

import (
	"errors"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
)

// Image is what was durable on a Disk at one moment. It outlives the process that took it. The zero
// Image is an empty disk.
type Image struct {
	// Dir holds a hard link to each file, which may have grown since.
	Dir string
	// Lengths has every path, relative to the root.
	Lengths map[string]int64
	// Tails has the recycled files, which do not end at their length.
	Tails map[string]Tail
	// Unflushed counts the bytes that had been written and are not in the image.
	Unflushed int64
}

// Tail is what follows the flushed part of a recycled file: a torn write up to Written, and rubbish up to Size.
type Tail struct{ Written, Size int64 }

// sector is the most that a disk writes whole or not at all.
const sector = 512

// isDir stands for a directory's length.
const isDir = -1

// Snapshot returns what a power cut would leave now.
func (d *Disk) Snapshot() (Image, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	dir, err := os.MkdirTemp(filepath.Dir(d.root), filepath.Base(d.root)+".image-")
	if err != nil {
		return Image{}, err
	}
	image := Image{Dir: dir, Lengths: map[string]int64{".": isDir}, Tails: map[string]Tail{}}
	kept := map[*inode]int64{}
	// In this order a directory comes before what it holds, which is lost if the directory is.
	for _, path := range slices.Sorted(maps.Keys(d.durable)) {
		name, _ := filepath.Rel(d.root, path) // both are spelt the same way
		switch n := d.durable[path]; {
		case name == "." || image.Lengths[filepath.Dir(name)] != isDir:
		case n.pin == "":
			image.Lengths[name], err = isDir, errors.Join(err, os.Mkdir(filepath.Join(dir, name), 0o700))
		case n.durable != nil:
			image.Lengths[name], err = int64(len(n.durable)), errors.Join(err, os.WriteFile(filepath.Join(dir, name), n.durable, 0o600))
			kept[n] = n.written
		default:
			image.Lengths[name], err = n.flushed, errors.Join(err, os.Link(n.pin, filepath.Join(dir, name)))
			kept[n], n.shared = n.flushed, true
			if n.oldSize > 0 {
				image.Tails[name] = Tail{n.written, max(n.written, n.oldSize)}
			}
		}
	}
	for _, n := range d.named {
		image.Unflushed += n.written - kept[n]
	}
	return image, err
}

// Cut cuts the power: no flush completes from now on. It returns what is left, for Restore to put in
// place once the process is dead.
func (d *Disk) Cut() (Image, error) {
	d.mu.Lock()
	d.off = true
	d.mu.Unlock()
	return d.Snapshot()
}

// Restore replaces root, which nothing may be using, with the image.
func (i Image) Restore(root string) error {
	err := os.RemoveAll(root)
	for _, name := range slices.Sorted(maps.Keys(i.Lengths)) {
		if to := filepath.Join(root, name); i.Lengths[name] == isDir {
			err = errors.Join(err, os.MkdirAll(to, 0o700))
		} else {
			err = errors.Join(err, restoreFile(filepath.Join(i.Dir, name), to, i.Lengths[name], i.Tails[name]))
		}
	}
	return err
}

// restoreFile never shortens a file, since a later image may share it.
func restoreFile(from, to string, length int64, tail Tail) error {
	in, err := os.Open(from)
	if err != nil {
		return err
	}
	defer in.Close()
	// An empty file is made anew, because a lock truncates its file.
	if info, err := in.Stat(); err == nil && info.Size() == length && length > 0 && tail.Size <= length {
		return os.Link(from, to)
	}
	out, err := os.OpenFile(to, os.O_CREATE|os.O_EXCL|os.O_WRONLY, 0o600)
	if err != nil {
		return err
	}
	_, err = io.CopyN(out, in, length)
	if err == nil && tail.Size > length {
		err = tail.restore(in, out, length)
	}
	return errors.Join(err, out.Close())
}

// restore cannot bring back what the file held before. Its rubbish is harder to tell from the truth: the
// file's own beginning. Every other sector of the unflushed write then lands on that.
func (t Tail) restore(in, out *os.File, flushed int64) error {
	_, err := io.Copy(out, io.NewSectionReader(in, 0, min(flushed, t.Size-flushed)))
	for at := flushed; at < t.Written && err == nil; at += 2 * sector {
		_, err = io.Copy(io.NewOffsetWriter(out, at), io.NewSectionReader(in, at, min(sector, t.Written-at)))
	}
	return errors.Join(err, out.Truncate(t.Size))
}

// Discard frees the image.
func (i Image) Discard() error { return os.RemoveAll(i.Dir) }
