package shipping

import (
	"context"
	"errors"
	"iter"

	"harborlane.example/spliced/internal/keeper/link"
	"harborlane.example/spliced/internal/keeper/vault"
)

// ReadAhead is how many pages a restore has asked for at once. One at a time, a long history would take a round trip for each megabyte.
const ReadAhead = 8

// pageAim leaves a page room for entries that are larger than the mean.
const pageAim = vault.MaxBody * 3 / 4

var errGap = errors.New("the vault lacks an entry")

// page is the answer to a Read. It may end early, at the vault's limit on bytes.
type page struct {
	vault.Read
	entries []vault.Entry
	err     error
	done    chan struct{}
}

func (c *Copy) fetch(ctx context.Context, from, count uint64) *page {
	p := &page{Read: vault.Read{From: from, Count: uint32(count)}, done: make(chan struct{})}
	go func() {
		defer close(p.done)
		switch answer, err := link.Ask[vault.Entries](ctx, c.Vault, &p.Read); {
		case err != nil:
			p.err = err
		case len(answer.Entries) == 0:
			p.err = errGap
		default:
			p.entries = answer.Entries[:min(uint64(len(answer.Entries)), count)]
		}
	}()
	return p
}

// entries yields those from one number to another, and stops at an error. No call outlasts it.
func (c *Copy) entries(ctx context.Context, from, last uint64) iter.Seq2[*vault.Entry, error] {
	return func(yield func(*vault.Entry, error) bool) {
		var pages []*page
		defer func() {
			for _, p := range pages {
				<-p.done
			}
		}()
		perPage := max(1, pageAim/max(1, c.entrySize))
		for next := from; next <= last || len(pages) > 0; {
			for ; next <= last && len(pages) < ReadAhead; next += perPage {
				pages = append(pages, c.fetch(ctx, next, min(perPage, last-next+1)))
			}
			p := pages[0]
			if <-p.done; p.err != nil {
				yield(nil, p.err)
				return
			}
			if got := uint64(len(p.entries)); got < uint64(p.Count) {
				pages[0] = c.fetch(ctx, p.From+got, uint64(p.Count)-got)
			} else {
				pages = pages[1:]
			}
			for i := range p.entries {
				if !yield(&p.entries[i], nil) {
					return
				}
			}
		}
	}
}
