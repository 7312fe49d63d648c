package electrum

import (
	"maps"
	"slices"

	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/chain"
)

// A flood can make a script's history too long to list, and a server can lie about one, but it may still prove any transaction that it is asked for by
// name. A filter's Rumours have those names. They may be false, so a failure to prove one is not the server's fault.

// maxFalseRumours bounds the useless proofs that a lying tower can have us ask for in one session.
const maxFalseRumours = 16

// rumours is what a session has found out about them.
type rumours struct {
	// proved has the block of each true one.
	proved  map[spendRumour]chain.Cursor
	refuted map[spendRumour]bool
}

type spendRumour struct {
	of wire.OutPoint
	by chain.Receipt
}

// addRumoured adds the rumoured spends that prove true, since a history may be lacking or leave one out. It asks only about
// watched outputs, so a tower can have few true ones proved.
func (s *session) addRumoured(lookedUp spenders, f *chain.Filter, outputs outputSet, upTo int32) spenders {
	spends := spenders{}
	maps.Copy(spends, lookedUp)
	for at, rumour := range f.Rumours {
		if _, watched := outputs[at]; watched && rumour.Height <= upTo && s.proves(spendRumour{at, rumour}) {
			spends[at] = entry{ID: txID{rumour.ID}, Height: rumour.Height}
		}
	}
	return spends
}

// proves reports whether the server shows that the transaction is in the best chain, and spends that output.
func (s *session) proves(rumour spendRumour) bool {
	r := &s.rumours
	if block, ok := r.proved[rumour]; ok && s.client.headers().has(block) {
		return true
	}
	if r.refuted[rumour] || len(r.refuted) >= maxFalseRumours {
		return false
	}
	mined, err := s.prove(rumour.by)
	if err != nil || len(mined) == 0 || !slices.ContainsFunc(mined[0].TxIn, func(in *wire.TxIn) bool { return in.PreviousOutPoint == rumour.of }) {
		r.refuted[rumour] = true
		return false
	}
	r.proved[rumour] = mined[0].block
	return true
}
