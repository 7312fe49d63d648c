package config

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"harborlane.example/spliced/internal/cluster/replica"
	"harborlane.example/spliced/internal/cluster/store"
	"harborlane.example/spliced/internal/cluster/wal"
)

const (
	// unfinishedFile is the first thing in a new directory, and goes last. No node runs beside it, so all that is there can be made again.
	unfinishedFile = "UNFINISHED"
	// leftoversPrefix begins the name of a folder that holds what an interrupted making left.
	leftoversPrefix = "interrupted-"
	machinePrefix   = "machine"
	// lostAndFound is what mkfs leaves at the root of a new volume. It belongs to the file system.
	lostAndFound = "lost+found"
)

// CheckUnused refuses a directory that holds anything but an interrupted making, so that no seed is ever overwritten.
func (d Dir) CheckUnused() error {
	entries, err := d.contents()
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if len(entries) > 0 && !d.unfinished() {
		return fmt.Errorf("%s is not empty; a new node needs a new directory", d)
	}
	return nil
}

func (d Dir) contents() ([]fs.DirEntry, error) {
	entries, err := os.ReadDir(string(d))
	return slices.DeleteFunc(entries, func(e fs.DirEntry) bool { return e.IsDir() && e.Name() == lostAndFound }), err
}

func (d Dir) unfinished() bool {
	_, err := os.Lstat(d.Path(unfinishedFile))
	return err == nil
}

// checkFinished refuses a directory whose making was interrupted, and each machine's folder in one.
func (d Dir) checkFinished() error {
	made := []Dir{d}
	if path, err := filepath.Abs(string(d)); err == nil && strings.HasPrefix(filepath.Base(path), machinePrefix) {
		made = append(made, Dir(filepath.Dir(path)))
	}
	if i := slices.IndexFunc(made, Dir.unfinished); i >= 0 {
		return fmt.Errorf("the making of %s was interrupted, and it has never run; make it again in the same way", made[i])
	}
	return nil
}

// Create writes the files of a new node's machine, and formats its data directory.
func (d Dir) Create(c *Config, secrets Secrets) error {
	return d.make(func() error { return d.found(c, c.Text, secrets) })
}

// CreateBrief is Create for an app, whose settings nobody reads. The file has only those that differ from the defaults.
func (d Dir) CreateBrief(c *Config, secrets Secrets) error {
	return d.make(func() error { return d.found(c, c.briefText, secrets) })
}

// CreateNode is Create for all the machines of a node, with their certificates. If there are several, each gets a folder.
func (d Dir) CreateNode(configs []*Config, secrets Secrets, tlsHosts []string) (dirs []Dir, err error) {
	err = d.make(func() error {
		for i, c := range configs {
			dir := d
			if len(configs) > 1 {
				dir = Dir(d.Path(fmt.Sprint(machinePrefix, i)))
			}
			if err := dir.found(c, c.Text, secrets); err != nil {
				return err
			}
			if err := dir.Certify(c, tlsHosts); err != nil {
				return err
			}
			dirs = append(dirs, dir)
		}
		return nil
	})
	return dirs, err
}

// Join writes the files of a machine that is to copy its data from the others.
func (d Dir) Join(c *Config, secrets Secrets, tlsHosts []string) error {
	return d.make(func() error { return d.join(c, secrets, tlsHosts) })
}

func (d Dir) join(c *Config, secrets Secrets, tlsHosts []string) error {
	if err := d.writeFiles(c, c.Text, secrets); err != nil {
		return err
	}
	return d.Certify(c, tlsHosts)
}

// make has fill write an unused directory, which can be made again until that has succeeded.
func (d Dir) make(fill func() error) error {
	if err := store.MakeDurably(vfs.Default, filepath.Clean(string(d))); err != nil {
		return err
	}
	lock, err := store.Exclude(vfs.Default, string(d))
	if err != nil {
		return fmt.Errorf("cannot lock %s; is another process making it? (%w)", d, err)
	}
	defer lock.Close()
	if err := d.CheckUnused(); err != nil {
		return err
	}
	if err := d.setLeftoversAside(); err != nil {
		return err
	}
	if err := errors.Join(os.WriteFile(d.Path(unfinishedFile), nil, 0o600), syncDir(string(d))); err != nil {
		return err
	}
	if err := fill(); err != nil {
		return err
	}
	return errors.Join(os.Remove(d.Path(unfinishedFile)), syncDir(string(d)))
}

// setLeftoversAside deletes nothing, since somebody may have put a seed there meanwhile.
func (d Dir) setLeftoversAside() error {
	entries, err := d.contents()
	entries = slices.DeleteFunc(entries, func(e fs.DirEntry) bool {
		return e.Name() == unfinishedFile || strings.HasPrefix(e.Name(), leftoversPrefix)
	})
	if err != nil || len(entries) == 0 {
		return err
	}
	aside, err := os.MkdirTemp(string(d), leftoversPrefix)
	if err != nil {
		return err
	}
	for _, e := range entries {
		if err := os.Rename(d.Path(e.Name()), filepath.Join(aside, e.Name())); err != nil {
			return err
		}
	}
	return syncDir(aside)
}

func (d Dir) found(c *Config, settings func() ([]byte, error), secrets Secrets) error {
	if err := d.writeFiles(c, settings, secrets); err != nil {
		return err
	}
	if err := d.writeMade(c, secrets); err != nil {
		return err
	}
	if secrets.Tenancy != nil {
		if err := d.SaveEnrolment(Enrolment{Present: secrets.Tenancy, Formers: secrets.Formers}); err != nil {
			return err
		}
	}
	records := d.Replica(c, secrets.Seed)
	if err := replica.Format(records); err != nil || secrets.Backup == nil {
		return err
	}
	if secrets.Inherited != nil {
		return replica.Inherit(records, secrets.Backup, *secrets.Inherited)
	}
	return replica.Restore(records, secrets.Backup)
}

// writeFiles lets only the owner read them.
func (d Dir) writeFiles(c *Config, settings func() ([]byte, error), secrets Secrets) error {
	text, err := settings()
	if err != nil {
		return err
	}
	if err := store.MakeDurably(vfs.Default, d.Data()); err != nil {
		return err
	}
	files := [][2]string{{tokenFile, secrets.Token + "\n"}, {configFile, string(text)}}
	if !secrets.KeptElsewhere {
		seed, err := seedText(secrets.Seed, secrets.Password)
		if err != nil {
			return err
		}
		files = append(files, [2]string{seedFile, seed})
	}
	for _, old := range secrets.OldTokens {
		files = append(files, [2]string{oldTokenFile, old + "\n"})
	}
	for _, f := range files {
		if err := writeFile(d.Path(f[0]), []byte(f[1])); err != nil {
			return err
		}
	}
	return d.writeIdentity(identityOf(c, secrets.Seed))
}

// writeFile makes a new file, whole or not at all, and flushes it: money may follow a seed at once.
func writeFile(path string, content []byte) error { return CreateFile(path, writing(content)) }

// replaceFile is writeFile for a file that exists.
func replaceFile(path string, content []byte) error {
	return placeFile(path, writing(content), replace)
}

// replace keeps the owner, for an operator who acts as root.
func replace(from, to string) error {
	if err := inheritOwner(from, to); err != nil {
		return err
	}
	return os.Rename(from, to)
}

func writing(content []byte) func(io.Writer) error {
	return func(w io.Writer) error {
		_, err := w.Write(content)
		return err
	}
}

// CreateFile is writeFile for content that is streamed. Only the owner can read the file.
func CreateFile(path string, fill func(io.Writer) error) error {
	return placeFile(path, fill, func(from, to string) error { return placeNew(from, to, os.Link) })
}

// placeNew fails if another process got there first, as a link does and a rename does not. Android, FAT and
// mounted buckets refuse links. There an empty file reserves the name, and a crash can leave that behind.
func placeNew(from, to string, link func(from, to string) error) error {
	if err := link(from, to); err == nil || errors.Is(err, fs.ErrExist) {
		return err
	}
	reserved, err := os.OpenFile(to, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	if err := errors.Join(reserved.Close(), os.Rename(from, to)); err != nil {
		return errors.Join(err, os.Remove(to))
	}
	return nil
}

func placeFile(path string, fill func(io.Writer) error, place func(from, to string) error) error {
	f, err := os.CreateTemp(filepath.Dir(path), ".new-*")
	if err != nil {
		return err
	}
	defer os.Remove(f.Name())
	if err := errors.Join(fill(f), f.Sync(), f.Close()); err != nil {
		return err
	}
	if err := place(f.Name(), path); err != nil {
		return err
	}
	return syncDir(filepath.Dir(path))
}

func syncDir(path string) error { return wal.SyncDir(vfs.Default, path) }
