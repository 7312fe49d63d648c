package codec

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

type sample struct {
	Small      uint16
	Signed     int64
	Yes, No    bool
	Fixed      [3]byte
	Rare, None [32]byte
	Text       string
	At, Never  time.Time
	Next       *sample
	Parts      [][]byte
}

func (s *sample) Walk(w *Walker) {
	Number(w, &s.Small)
	Number(w, &s.Signed)
	w.Flags(&s.Yes, &s.No)
	w.Array(s.Fixed[:])
	w.Sparse(&s.Rare)
	w.Sparse(&s.None)
	Bytes(w, &s.Text)
	w.Time(&s.At)
	w.Time(&s.Never)
	if Present(w, &s.Next) {
		s.Next.Walk(w)
	}
	List(w, &s.Parts, func(part *[]byte, w *Walker) { Bytes(w, part) })
}

var full = &sample{
	Small: 65535, Signed: -5, Yes: true, Fixed: [3]byte{1, 2, 3}, Rare: [32]byte{31: 1}, Text: "caf\xe9",
	At: time.Unix(-7, 9).UTC(), Next: &sample{}, Parts: [][]byte{{1}, nil, {2, 3}},
}

func TestFlatReadsBackOnlyWhole(t *testing.T) {
	data := Marshal(full)
	require.Equal(t, full, Stored[sample](data))
	for n := range data {
		require.Error(t, Unmarshal(data[:n], new(sample)), "cut at %d", n)
	}
	require.Error(t, Unmarshal(append(data, 0), new(sample)), "a byte too many")
	data[2] = 4
	require.Error(t, Unmarshal(data, new(sample)), "a number too large for its field")
}

func FuzzFlat(f *testing.F) {
	f.Add(Marshal(full))
	f.Fuzz(func(t *testing.T, data []byte) {
		if first := new(sample); Unmarshal(data, first) == nil {
			require.Equal(t, Marshal(first), Marshal(Stored[sample](Marshal(first))))
		}
	})
}

type reusedSamples []sample

func (s *reusedSamples) Walk(w *Walker) { ReusedList(w, s, (*sample).Walk) }

func TestAReusedListKeepsNothingOfItsLastValues(t *testing.T) {
	var read reusedSamples
	for _, want := range []reusedSamples{{*full, *full}, {{}}, {}, {{}, {}, *full}} {
		StoredIn(Marshal(&want), &read)
		require.Equal(t, want, read)
	}
	first := &read[0]
	StoredIn(Marshal(&reusedSamples{{}}), &read)
	require.Same(t, first, &read[0])
}
