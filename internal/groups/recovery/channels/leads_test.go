package channels

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/protocol/stray"
)

// keySet is a store that remembers only which keys it has.
type keySet struct {
	group.Store
	keys map[string]bool
}

func (s keySet) Scan(_, _ []byte, _ func(_, _ []byte) bool) {}
func (s keySet) Put(key, _ []byte)                          { s.keys[string(key)] = true }
func (s keySet) Delete(key []byte)                          { delete(s.keys, string(key)) }

func TestStrangersCannotPushOutALeadWithABackup(t *testing.T) {
	store := keySet{keys: map[string]bool{}}
	l := loadLeads(store, 10)
	customer := ln.NodeID{2}
	l.suspect(customer, stray.Script{2})
	l.add(customer, stray.Script{2}, []*lostChannel{{First: 7}})
	for i := range byte(100) {
		l.suspect(ln.NodeID{3, i}, stray.Script{3, i})
	}
	require.Len(t, store.keys, 11)
	require.Len(t, l.byPeer, 11)
	require.Len(t, l.byPayout, 11)
	require.Len(t, l.lost(customer), 1)
	require.Contains(t, l.byPayout, stray.Script{3, 99})
}
