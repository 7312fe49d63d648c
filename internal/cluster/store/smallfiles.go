package store

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"maps"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"harborlane.example/spliced/internal/cluster/wal"
)

// A small file has a line of JSON, and then a line with its checksum. Machines pass some of these values to each other,
// so damage that went unnoticed would spread. Releases up to 0.5.0 write only the first line, and ignore the second.

const maxSmallFile = 1 << 20

var (
	castagnoli  = crc32.MakeTable(crc32.Castagnoli)
	errChecksum = errors.New("its checksum is wrong")
)

// smallFiles has the JSON that this process last read from each, or wrote to it.
type smallFiles struct {
	sync.Mutex
	values map[string][]byte
}

func (s *smallFiles) remember(name string, value []byte) {
	if s.values == nil {
		s.values = map[string][]byte{}
	}
	s.values[name] = value
}

func checksumLine(value []byte) []byte {
	return fmt.Appendf(nil, "crc32c %08x\n", crc32.Checksum(value, castagnoli))
}

// readSmall returns a file's JSON, and whether a checksum vouches for it.
func (d *Directory) readSmall(name string) (value []byte, checked bool, err error) {
	f, err := d.files.Open(d.files.PathJoin(d.path, name))
	if err != nil {
		return nil, false, err
	}
	defer f.Close()
	content, err := io.ReadAll(io.LimitReader(f, maxSmallFile))
	if err != nil {
		return nil, false, errUnreadable(name, err)
	}
	if value, checked, err = ParseSmall(content); err != nil {
		return nil, false, errUnreadable(name, err)
	}
	return value, checked, nil
}

// FormatSmall returns the content of a small file with a line of JSON.
func FormatSmall(value []byte) []byte { return slices.Concat(value, []byte{'\n'}, checksumLine(value)) }

// ParseSmall reverses FormatSmall. checked is false for a file that has no checksum.
func ParseSmall(content []byte) (value []byte, checked bool, _ error) {
	value, rest, _ := bytes.Cut(content, []byte{'\n'})
	if len(rest) > 0 && !bytes.Equal(rest, checksumLine(value)) {
		return nil, false, errChecksum
	}
	return value, len(rest) > 0, nil
}

func errUnreadable(name string, cause error) error {
	return fmt.Errorf("%w: its %s file is unreadable: %w", wal.ErrCorrupt, name, cause)
}

// Load reads a small file that Save wrote.
func (d *Directory) Load(name string, into any) error {
	d.small.Lock()
	defer d.small.Unlock()
	value, _, err := d.readSmall(name)
	if err != nil {
		return err
	}
	if err := json.Unmarshal(value, into); err != nil {
		return errUnreadable(name, err)
	}
	d.small.remember(name, value)
	return nil
}

// Save replaces a small file with a value in JSON, durably, and whole or not at all.
func (d *Directory) Save(name string, value any) error {
	encoded, err := json.Marshal(value)
	if err != nil {
		return err
	}
	d.small.Lock()
	defer d.small.Unlock()
	return d.writeSmall(name, encoded)
}

func (d *Directory) writeSmall(name string, value []byte) error {
	if err := replaceFile(d.files, d.files.PathJoin(d.path, name), FormatSmall(value)); err != nil {
		return err
	}
	d.small.remember(name, value)
	return nil
}

// replaceFile is durable, and whole or not at all.
func replaceFile(files vfs.FS, path string, content []byte) error {
	f, err := files.Create(path+".new", vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = f.Write(content)
	if err := errors.Join(err, f.Sync(), f.Close()); err != nil {
		return err
	}
	return errors.Join(files.Rename(path+".new", path), wal.SyncDir(files, files.PathDir(path)))
}

// Mend rewrites from memory each small file that has no checksum, or has been damaged since this process used it. It returns
// the names of the damaged ones. It leaves a readable label alone, since a new one makes the directory look like a copy at the next start.
func (d *Directory) Mend() (damaged []string, _ error) {
	d.small.Lock()
	defer d.small.Unlock()
	for _, name := range slices.Sorted(maps.Keys(d.small.values)) {
		found, checked, err := d.readSmall(name)
		if checked || name == labelName && err == nil || errors.Is(err, fs.ErrNotExist) {
			continue
		}
		if err != nil && !errors.Is(err, wal.ErrCorrupt) {
			return damaged, err
		}
		value := d.small.values[name]
		if !bytes.Equal(found, value) {
			damaged = append(damaged, name)
		}
		if err := d.writeSmall(name, value); err != nil {
			return damaged, err
		}
	}
	return damaged, nil
}
