package backup

import (
	"bytes"
	"fmt"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/format"
	"harborlane.example/spliced/internal/bolt/keys"
	"harborlane.example/spliced/internal/cluster/replica"
)

var seed = keys.Seed{1}

// sample returns a file of two groups, and where each of its frames ends. The first end is the header's.
func sample(t testing.TB, h Header) (file []byte, ends []int) {
	var out bytes.Buffer
	note := func(err error) {
		require.NoError(t, err)
		ends = append(ends, out.Len())
	}
	w, err := newWriter(&out, keys.NewRing(seed), h)
	note(err)
	note(w.beginGroup(replica.Origin{Group: 0, Term: 2, Index: 3}))
	note(w.write(rowsFrame, []byte("a preimage")))
	note(w.write(rowsFrame, []byte("more")))
	note(w.beginGroup(replica.Origin{Group: 1, Term: 4, Index: 5}))
	note(w.write(endFrame, nil))
	return out.Bytes(), ends
}

func read(file []byte, seed keys.Seed) (parts []string, err error) {
	r, err := NewReader(bytes.NewReader(file), keys.NewRing(seed))
	if err != nil {
		return nil, err
	}
	err = r.Groups(func(from replica.Origin, rows replica.Rows) error {
		parts = append(parts, fmt.Sprint(from))
		return rows(func(record []byte) error {
			parts = append(parts, string(record))
			return nil
		})
	})
	return parts, err
}

var sampleParts = []string{"{0 2 3}", "a preimage", "more", "{1 4 5}"}

func refusal(file []byte) error {
	_, err := read(file, seed)
	return err
}

func TestAFileReadsBackAndShowsNoRows(t *testing.T) {
	file, _ := sample(t, Header{Format: format.Newest})
	parts, err := read(file, seed)
	require.NoError(t, err)
	require.Equal(t, sampleParts, parts)
	require.NotContains(t, string(file), "preimage")
}

func TestEveryCutAndEveryChangedByteIsNoticed(t *testing.T) {
	file, ends := sample(t, Header{})
	for at := range file {
		if at >= len(magic) {
			require.ErrorIs(t, refusal(file[:at]), ErrTruncated, at)
		}
		changed := slices.Clone(file)
		changed[at] ^= 1
		require.Error(t, refusal(changed), at)
	}
	require.ErrorIs(t, refusal(slices.Concat(file[:ends[1]], file[ends[2]:])), ErrDamaged, "a frame is missing")
	require.ErrorIs(t, refusal(slices.Concat(file, []byte{0})), ErrDamaged)
	other, _ := sample(t, Header{})
	require.ErrorIs(t, refusal(slices.Concat(file[:ends[3]], other[ends[3]:])), ErrDamaged, "two backups are mixed")
}

func TestOtherFilesAreNamedForWhatTheyAre(t *testing.T) {
	file, _ := sample(t, Header{})
	_, err := read(file, keys.Seed{2})
	require.ErrorIs(t, err, ErrForeign)
	require.ErrorIs(t, refusal(nil), ErrNotABackup)
	require.ErrorIs(t, refusal([]byte("role = 'hub'\nshards = 48\n")), ErrNotABackup)
	require.ErrorIs(t, refusal([]byte(magic+"2\n")), ErrTooNew)
	require.ErrorContains(t, refusal(bytes.ReplaceAll(file, []byte("\n"), []byte("\r\n"))), "line ends")
	later, _ := sample(t, Header{Format: format.Newest + 1})
	require.ErrorIs(t, refusal(later), ErrTooNew)
}

func FuzzReader(f *testing.F) {
	file, _ := sample(f, Header{})
	f.Add(file)
	f.Fuzz(func(t *testing.T, data []byte) {
		if parts, err := read(data, seed); err == nil {
			require.Equal(t, sampleParts, parts)
		}
	})
}

// The file never changes.
func TestAFileOfTheFirstLayoutStillOpens(t *testing.T) {
	file, err := os.ReadFile("testdata/layout1.backup")
	require.NoError(t, err)
	parts, err := read(file, seed)
	require.NoError(t, err)
	require.Equal(t, sampleParts, parts)
}
