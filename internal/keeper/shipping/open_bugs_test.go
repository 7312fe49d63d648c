package shipping

import (
	"fmt"
	"testing"

	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/lab/openbugs"
)

func TestOpenBugAReplacedDeviceActsAfterARollback(t *testing.T) {
	old, _ := forgetARestore(newBench(t, 1))
	left := old.emit(nil)
	old.rest()
	old.rest()
	openbugs.Expect(t, "rollback-1", !*left, "a replaced device does nothing binding that its successor lacks")
}

// The penalty history of the HTLCs that a peer offers has such rows.
func TestOpenBugRowsThatAFullWalletStillTakesDetachIt(t *testing.T) {
	b := newBench(t, 1)
	b.vault.Quota.Bytes = 1 << 20
	d := b.enrolled()
	for i := range 300 {
		d.groups[shard].Submit(func(env group.Env) { env.Put(fmt.Append(nil, i), make([]byte, 4000)) })
		d.Advance(writeWithin)
		d.serve()
	}
	d.rest()
	openbugs.Expect(t, "sounder-4", d.now().State == Attached, "a full wallet keeps its peers")
}
