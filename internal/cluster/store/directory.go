package store

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"harborlane.example/spliced/internal/base/format"
	"harborlane.example/spliced/internal/cluster/wal"
)

// FormatVersion is the last that the label records, which makes the releases before it refuse the directory. Later
// formats are in Directory.Format. A directory holds records of any since oldestFormat until their group has migrated them.
const (
	FormatVersion = 7
	oldestFormat  = 4
)

const (
	labelName = "FORMAT"
	lockName  = "LOCK"
	logName   = "log"
	stateName = "state"
	// startingName is apart from the label, whose imprint would change.
	startingName = "STARTING"
)

// Label says whose directory this is.
type Label struct {
	Version  int `json:"version"`
	Machine  int `json:"machine"`
	Machines int `json:"machines"`
	// Founder is set if the directory was formatted on purpose, and not just found empty.
	Founder bool `json:"founder"`
}

// use is the part of the label that says what the directory must hold. It is zero in one that was last
// opened by a release from before it.
type use struct {
	// New says that no record has been written.
	New bool `json:"new,omitempty"`
	// LogStart is where the log began when it was first opened, and holds until the state says otherwise.
	LogStart uint64 `json:"log_start,omitempty"`
}

type labelFile struct {
	Label
	use
}

// Directory is a data directory that this process has to itself.
type Directory struct {
	Label
	// Format is the newest that its records may be in.
	Format format.State
	// Fresh says that the directory held nothing until now, and Unused that it held no log.
	Fresh, Unused bool
	// Log and State are the folders of the write-ahead log and of the DB.
	Log, State string
	use        use
	lock       io.Closer
	files      vfs.FS
	path       string
	// leftoversBefore is a segment of the log, or zero.
	leftoversBefore uint64
	small           smallFiles
}

// LockDirectory takes a directory as it is, for Load and Save.
func LockDirectory(files vfs.FS, path string) (*Directory, error) {
	lock, err := lockDirectory(files, path)
	if err != nil {
		return nil, fmt.Errorf("cannot lock the data directory %s; is another process using it? (%w)", path, err)
	}
	return &Directory{Log: files.PathJoin(path, logName), State: files.PathJoin(path, stateName), lock: lock, files: files, path: path}, nil
}

// Claim locks a directory. It gives an empty one the label, and checks any other against it.
func Claim(files vfs.FS, path string, label Label) (*Directory, error) {
	label.Version = FormatVersion
	if err := MakeDurably(files, path); err != nil {
		return nil, fmt.Errorf("creating the data directory: %w", err)
	}
	d, err := LockDirectory(files, path)
	if err != nil {
		return nil, err
	}
	if err = d.prepare(files, path, label); err == nil {
		err = renewImprint(files.PathJoin(path, labelName), d.Log)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("data directory %s: %w", path, err), d.Close())
	}
	d.Unused = d.use.New
	return d, nil
}

// MakeDurably makes a directory and those above it, so that a power cut cannot take one with all that it holds.
func MakeDurably(files vfs.FS, path string) error {
	parent := files.PathDir(path)
	if _, err := files.Stat(path); !errors.Is(err, fs.ErrNotExist) || parent == path {
		return files.MkdirAll(path, 0o700)
	}
	if err := MakeDurably(files, parent); err != nil {
		return err
	}
	if err := files.MkdirAll(path, 0o700); err != nil {
		return err
	}
	return wal.SyncDir(files, parent)
}

func (d *Directory) prepare(files vfs.FS, path string, want Label) error {
	var stored labelFile
	err := d.Load(labelName, &stored)
	d.Label, d.use = stored.Label, stored.use
	if errors.Is(err, fs.ErrNotExist) {
		if HoldsRecords(files, path) {
			return fmt.Errorf("%w: its %s file is gone", wal.ErrCorrupt, labelName)
		}
		d.Label, d.Fresh, d.use.New = want, true, true
		err = errors.Join(d.saveLabel(), wal.SyncDir(files, files.PathDir(path)))
	}
	if err == nil {
		err = d.loadFormat()
	}
	switch {
	case err != nil:
		return err
	case d.Version < oldestFormat:
		return fmt.Errorf("it has format version %d, and this program reads versions %d to %d", d.Version, oldestFormat, FormatVersion)
	case d.Machine != want.Machine || d.Machines != want.Machines:
		return fmt.Errorf("it belongs to machine %d of %d, and this is machine %d of %d",
			d.Machine, d.Machines, want.Machine, want.Machines)
	}
	if _, err := files.Stat(d.Log); !d.use.New && errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w: %s is gone", wal.ErrCorrupt, d.Log)
	}
	return errors.Join(files.MkdirAll(d.Log, 0o700), files.MkdirAll(d.State, 0o700), wal.SyncDir(files, path))
}

// Upgrade raises the format version, after which earlier releases refuse the directory. It must come before
// any other write, and after Verify, so that a directory which is refused stays as it was.
func (d *Directory) Upgrade() error {
	if d.Version == FormatVersion {
		return nil
	}
	d.Version = FormatVersion
	return d.saveLabel()
}

func (d *Directory) saveLabel() error { return d.Save(labelName, labelFile{d.Label, d.use}) }

// Labelled reports whether a directory has been claimed before, as far as its label goes.
func Labelled(files vfs.FS, path string) (bool, error) {
	_, err := files.Stat(files.PathJoin(path, labelName))
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}

// Imprint is that of the label, which only a first start, an upgrade or a log that was put back changes.
func (d *Directory) Imprint() uint64 { return Imprint(d.files.PathJoin(d.path, labelName)) }

// LeftByEarlierRelease reports whether these are provably the very files on which an earlier release last ran, and no copy.
// It is false after Upgrade, since a run of ours on a copy would leave the same proof.
func (d *Directory) LeftByEarlierRelease() bool {
	return d.Version < FormatVersion && writtenInPlace(d.files.PathJoin(d.path, labelName), d.Log, d.State)
}

// EarlierReleaseRan returns when an earlier release provably last ran on these files where they are, or the zero time.
// They may have been a copy before that.
func (d *Directory) EarlierReleaseRan() (at time.Time) {
	if d.Version < FormatVersion {
		at = lastRun(d.files.PathJoin(d.path, labelName), d.Log, d.State)
	}
	return at
}

// HoldsRecords reports whether a directory has a log or a state, whatever its label.
func HoldsRecords(files vfs.FS, path string) bool {
	held, _ := files.List(path)
	return slices.Contains(held, logName) || slices.Contains(held, stateName)
}

// Close releases the lock.
func (d *Directory) Close() error { return d.lock.Close() }
