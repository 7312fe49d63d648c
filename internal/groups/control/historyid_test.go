package control_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
)

func TestAnOverrideOfAnyGroupEndsTheHistoryAndAFailoverDoesNot(t *testing.T) {
	w, hub, _ := rig.Star(t, 1, 1, rig.Options{Shards: 3})
	id := func() string {
		w.Run()
		return hub.Control().Ask(&op.GetHistoryID{}).(*op.HistoryID).ID
	}
	for _, index := range []group.Index{group.Control, group.Shard(1)} {
		g, before := hub.Groups[index], id()
		g.Restart()
		require.Equal(t, before, id())
		g.Crash()
		g.Overrides++
		g.Restart()
		after := id()
		require.NotEqual(t, before, after)
		g.Restart()
		require.Equal(t, after, id())
	}
}

// A read does not wait for a vault that is away, so a sealed head may lack whatever came after the start.
func TestAWalletWithAVaultHasItsHistoryIDBeforeItIsAsked(t *testing.T) {
	w, _, phones := rig.Star(t, 1, 1, rig.Options{})
	phone := phones[0].Node
	id := func() string {
		w.Run()
		return phone.Control().Ask(&op.GetHistoryID{}).(*op.HistoryID).ID
	}
	var earlier string
	for _, begin := range []func(){phone.GiveVault, func() { phone.ResumeOpen(phone.Backup()) }} {
		begin()
		w.Run()
		sealed, told := phone.Backup(), id()
		require.NotEqual(t, earlier, told)
		phone.Restore(sealed)
		require.Equal(t, told, id())
		earlier = told
	}
}
