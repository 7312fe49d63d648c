package lnwire

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAPartOfVersion1IsRefused(t *testing.T) {
	whole := Features(nil).Offer(300, 302, 310, 312, 314, 316, 318)
	for want, m := range map[Version]*Init{
		NoExtension: {Features: Features(nil).Offer(Splice), Version: Version2},
		Version1:    {Features: whole},
		OurVersion:  {Features: Offered(), Version: OurVersion + 1},
	} {
		require.NoError(t, m.CheckVersion())
		require.Equal(t, want, m.AgreedVersion())
	}
	for _, lacking := range version1Features {
		require.ErrorContains(t, (&Init{Features: whole.Without(lacking)}).CheckVersion(), "upgrade")
	}
}

func TestAbortCodesReachEveryVersionWhateverTheirText(t *testing.T) {
	for v := Version1; v <= OurVersion; v++ {
		for code := AbortOther; code <= AbortAnswerRefused; code++ {
			reason := fmt.Errorf("%w, and more", code.Errorf("new words"))
			require.ErrorIs(t, v.ReadAbort(v.WriteAbort(reason)), code)
		}
	}
}

func TestOnlyVersion1ActsOnWords(t *testing.T) {
	const text = "waiting for a block"
	require.ErrorIs(t, Version1.ReadAbort(AbortOther, text), AbortWaiting)
	require.ErrorIs(t, Version2.ReadAbort(AbortOther, text), AbortOther)
	code, sent := Version1.WriteAbort(AbortWaiting.Errorf(text))
	require.Equal(t, Abort{AbortOther, text}, Abort{code, sent})
}
