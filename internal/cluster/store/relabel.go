package store

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// BecomeFounder makes a single machine's directory that of the first of so many machines. It can never run alone again.
// prepare comes just before that, and again if a crash falls between. Any other directory is left for Claim to judge.
func BecomeFounder(files vfs.FS, path string, machines int, prepare func(*Directory) error) (err error) {
	if labelled, err := Labelled(files, path); err != nil || !labelled {
		return err
	}
	d, err := LockDirectory(files, path)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, d.Close()) }()
	var label labelFile
	if err := d.Load(labelName, &label); err != nil || label.Machines != 1 {
		return err
	}
	if err := prepare(d); err != nil {
		return err
	}
	label.Machines = machines
	return d.Save(labelName, label)
}
