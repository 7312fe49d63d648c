package blockcursor_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/groupkit/blockcursor"
	"harborlane.example/spliced/internal/lab/openbugs"
)

func TestOpenBugAForkFromBeforeTheUpgradeIsOnlyGuessed(t *testing.T) {
	const tip, depth = start + 20, 4
	r := newReader(t, 0)
	r.matters = tip
	r.mine(tip - start)
	r.world.Run()
	r.Stop()
	disk := r.Disk()
	disk.Put("B", codec.Marshal(&blockcursor.Place{Cursor: r.chain.Tip()})) // as formats 4 and 5 have it
	r.SetDisk(disk)
	require.NoError(t, r.chain.Reorg(r.world.Now(), depth))
	r.source, r.seen = stranger{r.source, r.chain}, nil
	r.Restart()
	r.world.Run()
	require.Contains(t, r.seen, int32(tip+1))
	openbugs.Expect(t, "pouch-1", r.seen[0] == tip-depth+1, "a reorg is read from its fork", r.seen)
}
