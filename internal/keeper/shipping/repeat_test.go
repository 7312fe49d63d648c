package shipping

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/op"
)

// carriedOut is the key of a withdrawal that the App answers even if it comes with a refusal.
const carriedOut = "carried out"

func TestWithoutItsVaultAPhoneAnswersARepeatOnlyWithWhatTheVaultHas(t *testing.T) {
	for _, acknowledged := range []bool{true, false} {
		d := newBench(t, 1).enrolled()
		withdraw := &op.Keyed{Request: &op.Withdraw{Key: carriedOut}}
		d.handle = func(env group.Env, _ any) { env.Put([]byte("withdrawal"), []byte{1}) }
		d.groups[group.Control].Call(withdraw)
		d.Run()
		d.handle = nil
		var want any = errUnacknowledged
		if acknowledged {
			d.rest()
			want = &op.Done{}
		}
		for range 3 {
			d.calls = nil
			d.restart()
			d.groups[group.Control].Submit(func(env group.Env) { env.Put([]byte("block"), []byte{1}); env.After(func() {}) })
			repeat := d.groups[group.Control].Call(withdraw)
			d.Advance(Patience)
			require.Equal(t, want, repeat.Answer)
		}
	}
}
