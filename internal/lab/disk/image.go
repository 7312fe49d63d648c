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
	// Unflushed counts the bytes that had been written and are not in the image.
	Unflushed int64
}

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
	image := Image{Dir: dir, Lengths: map[string]int64{".": isDir}}
	kept := map[*inode]int64{}
	// In this order a directory comes before what it holds, which is lost if the directory is.
	for _, path := range slices.Sorted(maps.Keys(d.durable)) {
		name, _ := filepath.Rel(d.root, path) // both are spelt the same way
		switch n := d.durable[path]; {
		case name == "." || image.Lengths[filepath.Dir(name)] != isDir:
		case n.pin == "":
			image.Lengths[name], err = isDir, errors.Join(err, os.Mkdir(filepath.Join(dir, name), 0o700))
		default:
			image.Lengths[name], err = n.flushed, errors.Join(err, os.Link(n.pin, filepath.Join(dir, name)))
			kept[n] = n.flushed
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
			err = errors.Join(err, restoreFile(filepath.Join(i.Dir, name), to, i.Lengths[name]))
		}
	}
	return err
}

// restoreFile never shortens a file, since a later image may share it.
func restoreFile(from, to string, length int64) error {
	in, err := os.Open(from)
	if err != nil {
		return err
	}
	defer in.Close()
	// An empty file is made anew, because a lock truncates its file.
	if info, err := in.Stat(); err == nil && info.Size() == length && length > 0 {
		return os.Link(from, to)
	}
	out, err := os.OpenFile(to, os.O_CREATE|os.O_EXCL|os.O_WRONLY, 0o600)
	if err != nil {
		return err
	}
	_, err = io.CopyN(out, in, length)
	return errors.Join(err, out.Close())
}

// Discard frees the image.
func (i Image) Discard() error { return os.RemoveAll(i.Dir) }
