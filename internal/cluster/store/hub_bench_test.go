package store

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// BenchmarkHub is one replica's indexing for 48 shards of 1,000 channels. Each payment makes about 26 writes in
// five visits, and half of those are of rows that are deleted within a second.
func BenchmarkHub(b *testing.B) {
	const shards, channels, payments, perRecord = 48, 1000, 6000, 5
	value := make([]byte, 256)
	key := func(table byte, channel int, kind byte, id int) []byte {
		k := append(binary.BigEndian.AppendUint64([]byte{table}, uint64(channel)*0x9e3779b97f4a7c15), kind)
		return binary.BigEndian.AppendUint64(k, uint64(id))
	}
	var records [][]byte
	random, draft, ends := rand.New(rand.NewPCG(1, 1)), NewDraft(new(Group)), make([][2]int, payments)
	for i := range ends {
		ends[i] = [2]int{random.IntN(channels), random.IntN(channels)}
		for side := range 2 {
			draft.Create(key('c', ends[i][side], 'a'+byte(side), i), value[:170])
			draft.Put(key('c', ends[i][side], 's', 0), value[:150])
			draft.Create(key('m', side, 0, i), value[:35])
			draft.Put(key('n', random.IntN(shards), 0, 0), value[:8])
			draft.Put(key('t', side, 0, 0), value[:20])
			draft.Put(key('u', side, 0, 0), value[:20])
			if j := i - 30; j >= 0 {
				draft.Create(key('c', ends[j][side], 'e'+byte(side), j), value[:50])
				draft.Put(key('c', ends[j][side], 'r', 0), value[:70])
				draft.Put(key('c', ends[j][side], 'v', 0), value[:20])
			}
			if j := i - 100; j >= 0 {
				draft.Delete(key('c', ends[j][side], 'a'+byte(side), j))
				draft.Delete(key('c', ends[j][side], 'e'+byte(side), j))
				draft.Delete(key('m', side, 0, j))
				draft.Create(key('p', ends[j][side], byte(side), j), value[:28])
			}
		}
		if i%perRecord == perRecord-1 {
			records = append(records, slices.Clone(draft.Seal()))
			draft.Retire()
		}
	}
	for b.Loop() {
		groups := make([]Group, shards)
		for _, r := range records {
			for i := range groups {
				if _, err := groups[i].ApplyAndFind(r, 'f', 256<<10); err != nil {
					require.NoError(b, err)
				}
			}
		}
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*shards*payments), "ns/payment")
}
