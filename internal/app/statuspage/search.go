package statuspage

import (
	"context"
	"encoding/hex"
	"net/http"
	"slices"
	"strings"
	"time"

	"harborlane.example/spliced/internal/app/node"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/groupkit/forwards"
)

const (
	searchPatience = 30 * time.Second
	listedResults  = 50
	splicesWithin  = 90 * 24 * time.Hour
)

// result is what search.html shows. One of Peer and Hash is set. Problems say why parts of it may be missing.
type result struct {
	Peer     *ln.NodeID
	Hash     *ln.Hash
	Problems []string
	Channels []op.Channel
	// Requests are the hub's own, and Resizes the splices of either end that have locked.
	Requests []op.Splice
	Resizes  []op.Resized
	Forwards *node.ForwardPage
}

// Search serves, as HTML, what the node knows of the node id or payment hash in the query. It leaves out the forwards if checkRight fails.
func Search(n *node.Node, checkRight func(context.Context, *node.Node) error) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		ctx, cancel := context.WithTimeout(r.Context(), searchPatience)
		defer cancel()
		found, search := &result{}, &node.ForwardSearch{Query: forwards.Query{Limit: listedResults}}
		id, err := hex.DecodeString(strings.TrimSpace(r.URL.Query().Get("q")))
		valid := err == nil && slices.ContainsFunc(id, func(b byte) bool { return b != 0 })
		switch {
		case valid && len(id) == len(search.Hash):
			search.Hash, found.Hash = ln.Hash(id), &search.Hash
		case valid && len(id) == len(search.Peer):
			search.Peer, found.Peer = ln.NodeID(id), &search.Peer
			found.note("Channels and splices", found.readCustomer(ctx, n))
		default:
			http.Error(w, "Search for a node id of 66 hex digits, or a payment hash of 64.", http.StatusBadRequest)
			return
		}
		err = checkRight(ctx, n)
		if err == nil {
			found.Forwards, err = n.Forwards(ctx, search)
		}
		found.note("Payments", err)
		render(w, "search.html", found)
	})
}

func (r *result) note(part string, err error) {
	if err != nil {
		r.Problems = append(r.Problems, part+" cannot be read in full: "+err.Error())
	}
}

func (r *result) readCustomer(ctx context.Context, n *node.Node) (err error) {
	r.Channels, err = n.ListChannels(ctx, &op.ListChannels{Peer: *r.Peer, Limit: listedResults})
	if err != nil {
		return err
	}
	for _, c := range r.Channels {
		splices, err := n.ChannelSplices(ctx, c.Alias, time.Now().Add(-splicesWithin))
		if err != nil {
			return err
		}
		r.Requests, r.Resizes = append(r.Requests, splices.Splices...), append(r.Resizes, splices.Resizes...)
	}
	r.Requests = slices.DeleteFunc(r.Requests, func(s op.Splice) bool { return s.Status == op.SpliceLocked })
	slices.SortFunc(r.Requests, func(a, b op.Splice) int { return b.Created.Compare(a.Created) })
	slices.SortFunc(r.Resizes, func(a, b op.Resized) int { return b.At.Compare(a.At) })
	r.Requests, r.Resizes = r.Requests[:min(len(r.Requests), listedResults)], r.Resizes[:min(len(r.Resizes), listedResults)]
	return nil
}
