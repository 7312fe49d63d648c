package store

import (
	"errors"
	"fmt"
	"io/fs"

	"harborlane.example/spliced/internal/base/format"
)

// versionName is the file with the directory's format. It is apart from the label, because it changes while the
// machine runs, and a change to the label would make the directory look like a copy.
const versionName = "VERSION"

// loadFormat refuses a directory that may hold something which this program cannot read.
func (d *Directory) loadFormat() error {
	d.Format = format.State{Current: format.Number(d.Version)}
	if err := d.Load(versionName, &d.Format); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if found := max(int(d.Format.Current), d.Version); found > int(format.Newest) {
		return fmt.Errorf("it has format version %d, and this program reads up to version %d; run the newer release that last opened it",
			found, format.Newest)
	}
	return nil
}

// SetFormat must come before anything in a newer format is written. Releases that do not know it then refuse the directory.
func (d *Directory) SetFormat(to format.State) error {
	if err := d.Save(versionName, to); err != nil {
		return err
	}
	d.Format = to
	return nil
}
