package store

import (
	"errors"
	"io"
	"io/fs"

	"github.com/cockroachdb/pebble/v2"
	pebblerecord "github.com/cockroachdb/pebble/v2/record"
)

// flaw is a record of pebble's manifest that cannot be read. The zero flaw is none.
type flaw struct {
	path   string
	record int
}

// CheckManifest returns the path of pebble's manifest if that is damaged, which only the next start would show. A record that
// is being appended looks the same, so it must be unreadable at two checks in a row. Each flaw is reported once.
func (s *Scrubber) CheckManifest() (damaged string, _ error) {
	found, err := s.DB.firstFlaw()
	if errors.Is(err, fs.ErrNotExist) { // Pebble has just begun a new one.
		return "", nil
	}
	if found == s.flaw && found != s.reported {
		damaged, s.reported = found.path, found
	}
	s.flaw = found
	return damaged, err
}

func (db *DB) firstFlaw() (flaw, error) {
	described, err := pebble.Peek(db.dir, db.files)
	if err != nil {
		return flaw{}, err
	}
	f, err := db.files.Open(described.ManifestFilename)
	if err != nil {
		return flaw{}, err
	}
	defer f.Close()
	records := pebblerecord.NewReader(f, 0)
	for n := 0; ; n++ {
		next, err := records.Next()
		if err == nil {
			_, err = io.Copy(io.Discard, next)
		}
		switch {
		case pebblerecord.IsInvalidRecord(err):
			return flaw{described.ManifestFilename, n}, nil
		case errors.Is(err, io.EOF):
			return flaw{}, nil
		case err != nil:
			return flaw{}, err
		}
	}
}
