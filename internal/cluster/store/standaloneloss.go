package store

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	logformat "github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/vfs/atomicfs"
)

// standaloneFound is what a Standalone's files say before it is opened.
type standaloneFound struct {
	// numbers has those of the batches that are in the rows, in order, and receipt is the latest.
	numbers []uint64
	receipt receipt
	founded bool
	loss    Loss
	// sign tells the operator what shows the loss.
	sign string
}

func (f *standaloneFound) last() uint64 {
	if len(f.numbers) == 0 {
		return 0
	}
	return f.numbers[len(f.numbers)-1]
}

func (f *standaloneFound) lost(loss Loss, sign string, args ...any) {
	if loss > f.loss {
		f.loss, f.sign = loss, fmt.Sprintf(sign, args...)
	}
}

// inspectStandalone only reads. Opened for writing, pebble would delete the tables that a damaged manifest no longer lists.
func (d *Directory) inspectStandalone(options *pebble.Options) (found standaloneFound, err error) {
	var hasReceipts bool
	if found.receipt, hasReceipts, err = readReceipts(d); err != nil {
		return found, err
	}
	options = options.Clone()
	options.ReadOnly = true
	db, err := pebble.Open(d.State, options)
	behind := Behind
	switch {
	case errors.Is(err, pebble.ErrDBDoesNotExist):
		err = d.inspectRemains(&found)
	case err == nil:
		if found.receipt.imprint != d.Imprint() {
			behind = Restored
		}
		err = errors.Join(found.readNumbers(db), db.Close())
		if err == nil && !hasReceipts {
			err = d.inspectUnreceipted(&found)
		}
	}
	if found.last() < found.receipt.number {
		found.lost(behind, "it ends at batch %d, and %d had been flushed", found.last(), found.receipt.number)
	}
	return found, err
}

func (f *standaloneFound) readNumbers(db *pebble.DB) error {
	keys, err := db.NewIter(&pebble.IterOptions{LowerBound: foundedKey, UpperBound: successor([]byte(batchPrefix))})
	if err != nil {
		return err
	}
	for keys.First(); keys.Valid(); keys.Next() {
		if number := keys.Key()[len(batchPrefix):]; len(number) == 0 {
			f.founded = true
		} else {
			f.numbers = append(f.numbers, binary.BigEndian.Uint64(number))
		}
	}
	if len(f.numbers) > 1 || len(f.numbers) == 1 && !f.founded {
		f.lost(Holed, "it has batch %d, and lacks earlier ones", f.last())
	}
	return keys.Close()
}

// inspectRemains is for a directory with no manifest's marker, in which pebble would make a new store.
func (d *Directory) inspectRemains(found *standaloneFound) error {
	tables, err := d.holdsFile(d.State, tableSuffix)
	if err != nil {
		return err
	}
	logs, err := d.holdsFile(d.Log, ".log")
	if tables || logs {
		found.lost(unopenable, "%s no longer names its manifest", d.State)
	}
	return err
}

// replaceLostMarkers makes again the empty files that name pebble's manifest and its format, which some tools do not copy.
func (d *Directory) replaceLostMarkers(options *pebble.Options) error {
	names, err := d.files.List(d.State)
	manifests := slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, "MANIFEST-") })
	if err != nil || len(manifests) == 0 {
		return err
	}
	newest := slices.MaxFunc(manifests, func(a, b string) int { return cmp.Or(cmp.Compare(len(a), len(b)), strings.Compare(a, b)) })
	for name, value := range map[string]string{"manifest": newest, "format-version": options.FormatMajorVersion.String()} {
		marker, found, err := atomicfs.LocateMarker(d.files, d.State, name)
		if err != nil {
			return err
		}
		if found == "" {
			err = marker.Move(value)
		}
		if err := errors.Join(err, marker.Close()); err != nil {
			return err
		}
	}
	return nil
}

// inspectUnreceipted is for a store that 0.6.0 has left, or that was copied without its receipts. Only its files can vouch for it.
func (d *Directory) inspectUnreceipted(found *standaloneFound) error {
	opened, err := d.holdsFile(d.State, "OPTIONS-") // Pebble writes that file once it has a log.
	if err != nil || !opened {
		return err
	}
	if logs, err := d.holdsFile(d.Log, ".log"); err != nil {
		return err
	} else if !logs {
		found.lost(Behind, "%s holds no log", d.Log)
	}
	described, err := pebble.Peek(d.State, d.files)
	if err != nil {
		return err
	}
	manifest, err := d.files.Open(described.ManifestFilename)
	if err != nil {
		return err
	}
	defer manifest.Close()
	for records := logformat.NewReader(manifest, 0); err == nil; {
		_, err = records.Next()
	}
	if logformat.IsInvalidRecord(err) {
		found.lost(Holed, "%s is damaged", described.ManifestFilename)
	} else if !errors.Is(err, io.EOF) {
		return err
	}
	return nil
}

func (d *Directory) holdsFile(folder, partOfName string) (bool, error) {
	names, err := d.files.List(folder)
	return slices.ContainsFunc(names, func(name string) bool { return strings.Contains(name, partOfName) }), err
}
