package electrum

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/txscript/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/chain"
)

// Anybody can flood a script's history. This file asks in two other ways, each on a connection of its own: version 1.7 finds
// a spend by its outpoint but lacks the calls that a session makes, and a list of unspent outputs may be too long for a phone.

const (
	// A session speaks from oldestVersion to sessionVersion.
	oldestVersion, sessionVersion, outpointVersion = "1.4", "1.6", "1.7"
	// asidePatience bounds the delay to a pass.
	asidePatience = silence
	// maxCoinsAsked is for each block, so that dust cannot have a server throttle us.
	maxCoinsAsked = 100
)

var errOldServer = errors.New("it does not speak version " + outpointVersion)

// aside is what a session has been told in those ways since its server's last block. A failure is not tried again until the next.
type aside struct {
	tip    *announcement
	asked  map[wire.OutPoint]bool
	spends spenders
	lists  map[listID][]entry
	// known says which transactions the server has, and unscannable which blocks it has not given whole.
	known       map[chainhash.Hash]bool
	unscannable map[int32]bool
	// parents says whether the server has the transaction of each output whose history lacks it.
	parents map[wire.OutPoint]bool
	// old says that the server cannot look up an outpoint.
	old bool
}

// spenders has a zero entry for an output that is unspent.
type spenders map[wire.OutPoint]entry

func (s *session) currentAside() *aside {
	if tip := s.announced(); tip != s.aside.tip {
		s.aside = aside{
			tip: tip, asked: map[wire.OutPoint]bool{}, spends: spenders{}, lists: map[listID][]entry{}, old: s.aside.old,
			known: map[chainhash.Hash]bool{}, unscannable: map[int32]bool{}, parents: map[wire.OutPoint]bool{},
		}
	}
	return &s.aside
}

// callAside makes requests on a new connection that speaks at least one version and at most another.
func (s *session) callAside(least, most string, requests ...*request) error {
	ctx, cancel := context.WithTimeout(s.ctx, asidePatience)
	var reading sync.WaitGroup
	defer reading.Wait()
	defer cancel()
	socket, err := s.client.dial(ctx, s.server.Addr)
	if err != nil {
		return err
	}
	c := newConn(ctx, socket, s.server.secure(socket))
	reading.Go(func() { c.end(c.read(func(message) {})) })
	// A server hangs up on a range that it lacks, which would look like any other failure.
	var agreed [2]string
	if err := c.call(&agreed, "server.version", "spliced", []string{oldestVersion, most}); err != nil {
		return err
	}
	if agreed[1] < least {
		return errOldServer
	}
	return c.batch(requests...)
}

// findSpenders looks up the outputs whose scripts are flooded. It leaves out those that the server does not answer for.
func (s *session) findSpenders(q *chain.Query, f *chain.Filter, outputs outputSet) spenders {
	type answer struct {
		ID     txID  `json:"spender_txhash"`
		Height int32 `json:"spender_height"`
	}
	a, requests := s.currentAside(), map[wire.OutPoint]*request{}
	for _, at := range s.hidden(q, f, outputs) {
		if !a.old && !a.asked[at] {
			a.asked[at] = true
			requests[at] = newRequest(new(*answer), "blockchain.outpoint.get_status", at.Hash, at.Index, fmt.Sprintf("%x", outputs[at].Out.PkScript))
		}
	}
	if len(requests) == 0 {
		return a.spends
	}
	err := s.callAside(outpointVersion, outpointVersion, slices.Collect(maps.Values(requests))...)
	a.old = errors.Is(err, errOldServer)
	for at, r := range requests {
		if found := *r.result.(**answer); err == nil && found != nil {
			a.spends[at] = entry{ID: found.ID, Height: found.Height}
		}
	}
	return a.spends
}

// hidden returns the outputs whose spends a history may not show: a channel's with a flooded script, and some of the wallet's
// that their script's list of unspent outputs lacks.
func (s *session) hidden(q *chain.Query, f *chain.Filter, outputs outputSet) (all []wire.OutPoint) {
	type deposit struct {
		script scriptHash
		id     chainhash.Hash
	}
	coins := map[deposit][]wire.OutPoint{}
	for at := range f.Outputs {
		out := outputs[at].Out
		if out == nil {
			continue
		}
		switch d := (deposit{hashScript(out.PkScript), at.Hash}); {
		case txscript.IsPayToWitnessPubKeyHash(out.PkScript) && s.lacksHistory(d.script):
			coins[d] = append(coins[d], at)
		case txscript.IsPayToWitnessScriptHash(out.PkScript) && (len(s.histories[d.script].entries) > shortHistory || s.gapIn(q, out.PkScript, at.Hash) != nil):
			all = append(all, at)
		}
	}
	unspent, counted := map[deposit]int{}, map[scriptHash]bool{}
	for d, ours := range coins {
		if !counted[d.script] {
			counted[d.script] = true
			for _, e := range s.deposits(d.script) {
				unspent[deposit{d.script, e.ID.hash}]++
			}
		}
		if unspent[d] < len(ours) && len(s.aside.asked)+len(all) < maxCoinsAsked {
			all = append(all, ours...)
		}
	}
	return all
}

// deposits is unspentIn for a wallet's script. A server may refuse every address, and each list takes a connection, so there is a limit for each block.
func (s *session) deposits(script scriptHash) []entry {
	if a := s.currentAside(); len(a.lists) >= maxCoinsAsked {
		return a.lists[listID{"listunspent", script}]
	}
	return s.unspentIn(script)
}

// unspentIn stands in for the history of a script that is too long to give. It lacks the spends, and what they have spent.
func (s *session) unspentIn(script scriptHash) []entry {
	return s.listAside(listID{"listunspent", script})
}

// ownSpends finds our transactions that spend from such a script, by the first script that each pays.
func (s *session) ownSpends(outputs outputSet) (found []entry) {
	sent := txSet{}
	for at, o := range outputs {
		if txscript.IsPayToWitnessPubKeyHash(o.Out.PkScript) && s.lacksHistory(hashScript(o.Out.PkScript)) {
			maps.Copy(sent, s.client.cache.sentFrom(at))
		}
	}
	for id, tx := range sent {
		entries := s.paymentsTo(hashScript(tx.TxOut[0].PkScript))
		if i := slices.IndexFunc(entries, func(e entry) bool { return e.ID.hash == id }); i >= 0 {
			found = append(found, entries[i])
		}
	}
	return found
}

// paymentsTo returns a script's history, or else its unspent outputs.
func (s *session) paymentsTo(script scriptHash) []entry {
	if entries := s.listAside(listID{"get_history", script}); entries != nil {
		return entries
	}
	return s.unspentIn(script)
}

type listID struct {
	method string
	script scriptHash
}

// listAside returns nil if the server does not give the list.
func (s *session) listAside(id listID) []entry {
	a := s.currentAside()
	if _, asked := a.lists[id]; !asked {
		var entries list[entry]
		if s.callAside(oldestVersion, sessionVersion, newRequest(&entries, "blockchain.scripthash."+id.method, id.script)) != nil || a.entries()+len(entries) > maxEntries {
			entries = nil
		}
		a.lists[id] = entries
	}
	return a.lists[id]
}

func (a *aside) entries() (sum int) {
	for _, entries := range a.lists {
		sum += len(entries)
	}
	return sum
}
