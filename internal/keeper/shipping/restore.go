package shipping

import (
	"context"
	"errors"
	"io"
	"slices"
	"time"

	"harborlane.example/spliced/internal/bolt/keys"
	"harborlane.example/spliced/internal/cluster/store"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/keeper/link"
	"harborlane.example/spliced/internal/keeper/vault"
)

// Why a vault gives no state.
var (
	ErrNoWallet   = errors.New("the vault has no wallet for this seed")
	ErrIncomplete = errors.New("the wallet had not finished sending its state to the vault; start the old device if you have it")
	ErrLeft       = errors.New("the wallet has left this vault, so what is stored there is out of date")
	// ErrHole is for the caller of Read, who knows which rows a wallet must have.
	ErrHole = errors.New("the wallet's state in the vault lacks some rows, because a read had failed on the old device; if you have that, upgrade and start it")
	// ErrMoved says that the old device has written since the last Refresh.
	ErrMoved = errors.New("another device is still writing this wallet's state")
)

// ErrTaken says that a vault was not told of a wallet's leaving, since its head is another device's.
var ErrTaken = errors.New("another device has taken over this wallet")

// NoState reports whether the vault has been heard, and has nothing to restore.
func NoState(err error) bool {
	return errors.Is(err, ErrNoWallet) || errors.Is(err, ErrIncomplete) || errors.Is(err, ErrLeft) || errors.Is(err, ErrHole)
}

// Copy is a wallet's state as a vault has it. Reading it changes nothing there.
type Copy struct {
	Vault link.Caller
	Ring  *keys.Ring
	// Bytes counts those of the entries that have been read.
	Bytes int64

	head head
	// entrySize is the mean of the entries that the vault keeps, by its own word.
	entrySize uint64
	// rows has applied the entries up to at, and unfinished the start of an item that goes on after that.
	rows       *[groups]store.Group
	at         vault.Position
	unfinished []byte
	// held counts the bytes of the records in rows, and live what the last compact had left.
	held, live int64
}

// Sealed reports whether a restore would be exact.
func (c *Copy) Sealed() bool { return c.head.Flag == sealed && !c.RolledBack() }

// RolledBack reports whether the vault may have lost later entries, by its own word or the old device's.
func (c *Copy) RolledBack() bool { return c.head.rolledBack || c.head.Pass.Stale != nil }

// MayHaveHole reports whether release 0.6.0 may have left rows out of the state.
func (c *Copy) MayHaveHole() bool { return !c.head.Pass.sound() }

// Written is the date of the state, by the old device's clock.
func (c *Copy) Written() time.Time {
	if stale := c.head.Pass.Stale; stale != nil {
		return time.Unix(stale.Written, 0)
	}
	return time.Unix(c.head.Written, 0)
}

// span returns the first and the last of the entries that give the state.
func (c *Copy) span() (first uint64, last vault.Position) {
	if stale := c.head.Pass.Stale; stale != nil {
		return stale.From, stale.To
	}
	return c.head.Pass.Whole, c.head.Position
}

// Rows gives a group's. They may be written to, which does not change the Copy.
func (c *Copy) Rows(index group.Index) group.Store { return store.NewDraft(&c.rows[index]) }

// Amend changes the rows that Records will give, and not those in the vault. It follows the last Read.
func (c *Copy) Amend(index group.Index, change func(group.Store)) error {
	draft := store.NewDraft(&c.rows[index])
	change(draft)
	return c.rows[index].Apply(draft.Seal())
}

// Look reads only the head, and reports nil if the vault has a whole state. askToSeal has it ask the old device to seal an open one.
func (c *Copy) Look(ctx context.Context, askToSeal bool) error {
	if askToSeal {
		return c.look(ctx, &vault.AskToSeal{})
	}
	return c.look(ctx, &vault.GetHead{})
}

// Hold is a Look that asks to seal, and has the vault turn the old device's other writes away until a claim, or for vault.HoldFor.
func (c *Copy) Hold(ctx context.Context) error { return c.look(ctx, &vault.AskToSeal{Hold: true}) }

func (c *Copy) look(ctx context.Context, request any) error {
	answer, err := link.Ask[vault.Head](ctx, c.Vault, request)
	if errors.Is(err, link.NotEnrolled) || err == nil && answer.Position == (vault.Position{}) {
		c.head = head{}
		return ErrNoWallet
	} else if err != nil {
		return err
	}
	h, err := newCrypt(c.Ring).headerOf(answer)
	if err != nil {
		return err
	}
	c.head = head{Position: answer.Position, header: h, room: roomOf(answer), rolledBack: answer.RolledBack}
	c.entrySize = uint64(c.head.bytes) / max(1, answer.Number-answer.First+1)
	switch {
	case h.Flag == left:
		return ErrLeft
	case h.Pass.Whole == 0 && h.Pass.Stale == nil:
		return ErrIncomplete
	}
	return nil
}

// Read fetches the entries up to the head that Look has found. A later call fetches only the new ones.
func (c *Copy) Read(ctx context.Context) error {
	first, last := c.span()
	if c.rows == nil || c.at.Number < first || c.at.Number > last.Number {
		c.rows, c.at, c.unfinished, c.held, c.live = new([groups]store.Group), vault.Position{Number: first - 1}, nil, 0, 0
	}
	err := c.readTo(ctx, last)
	if err != nil {
		c.rows = nil
	}
	return err
}

func (c *Copy) readTo(ctx context.Context, last vault.Position) error {
	crypt := newCrypt(c.Ring)
	for e, err := range c.entries(ctx, c.at.Number+1, last.Number) {
		if errors.Is(err, errGap) {
			return c.explainGap(ctx)
		} else if err != nil {
			return err
		}
		if err := c.apply(crypt, e); err != nil {
			return err
		}
	}
	if c.at != last {
		return ErrNotAuthentic
	}
	return nil
}

// explainGap returns ErrMoved if a later write may have trimmed the entries that are missing.
func (c *Copy) explainGap(ctx context.Context) error {
	if head, err := link.Ask[vault.Head](ctx, c.Vault, &vault.GetHead{}); err == nil && head.Position == c.head.Position {
		return errors.New("the vault has lost part of this wallet's state")
	}
	return ErrMoved
}

// apply takes the first entry's predecessor on trust, since the head's hash covers it in the end.
func (c *Copy) apply(crypt crypt, e *vault.Entry) error {
	if e.After != c.at && (e.After.Number != c.at.Number || c.at.Hash != [32]byte{}) {
		return ErrNotAuthentic
	}
	c.Bytes += e.Size()
	var pieces []piece
	if err := crypt.decrypt(e.Body, asBody, &pieces); err != nil {
		return err
	}
	c.at = e.Position()
	for _, p := range pieces {
		if p.Offset == 0 { // A write whose outcome was unknown is followed by its item from the start.
			c.unfinished = nil
		}
		if p.Offset != len(c.unfinished) { // It is the end of a record from before the pass.
			continue
		}
		if c.unfinished = append(c.unfinished, p.Data...); p.More {
			continue
		}
		if err := c.rows[p.Group].Apply(c.unfinished); err != nil {
			return err
		}
		c.held, c.unfinished = c.held+int64(len(c.unfinished)), nil
	}
	if c.held > c.live+max(c.live/2, maxState/16) {
		return c.compact()
	}
	return nil
}

// compact frees the values that have been overwritten, since the entries have each row several times.
func (c *Copy) compact() error {
	rows := new([groups]store.Group)
	c.live = 0
	for index := range group.Index(groups) {
		err := c.Records(index, func(record []byte) error {
			if c.live += int64(len(record)); c.live > maxState {
				return errors.New("the wallet's state is too large to restore")
			}
			return rows[index].Apply(record)
		})
		if err != nil {
			return err
		}
	}
	c.rows, c.held = rows, c.live
	return nil
}

// Claim takes the wallet from the old device, on the very head that has been Read. It returns what the new directory must be given.
// An open head leaves a sign of a restore, and stale has the rows count as a stale backup. So does a rollback, since no window
// bounds what that has lost. Both labels are in the claim's own entry, so they hold for any later restore too.
func (c *Copy) Claim(ctx context.Context, stale bool, now time.Time, random io.Reader) (Claim, Lineage, error) {
	if _, last := c.span(); c.rows == nil || c.at != last {
		return Claim{}, Lineage{}, ErrMoved
	}
	h := header{Flag: sealed, Pass: c.head.Pass, Lineage: c.head.Lineage, Written: now.Unix()}
	if !c.Sealed() {
		h.Flag = open
		h.Lineage.Imprint++
	}
	if stale || c.RolledBack() {
		h.Lineage.Rollbacks++
	}
	if h.Pass.Stale != nil { // The pass under way is of rows that the new device lacks.
		h.Pass = c.head.refill()
	}
	claim, err := c.claim(ctx, h, nil, random)
	return claim, h.Lineage, err
}

// Occupied reports whether a claim that enrols would get ErrOccupied. It follows Look.
func (c *Copy) Occupied(claim Claim) bool {
	return c.head.Position != (vault.Position{}) && claim.stranger(&c.head.header)
}

// Fence takes the wallet from the old device for a directory whose rows come from elsewhere, and which has had the claims
// in line. It follows Look.
func (c *Copy) Fence(ctx context.Context, line []Ancestor, now time.Time, random io.Reader) (Claim, error) {
	return c.claim(ctx, header{Flag: sealed, Written: now.Unix()}, line, random)
}

func (c *Copy) claim(ctx context.Context, h header, line []Ancestor, random io.Reader) (Claim, error) {
	claim := NewClaim(random)
	claim.Restored, claim.Ancestors = true, Ancestor{c.head.Claim, c.head.lastRecord()}.before(slices.Concat(line, c.head.Ancestors))
	h.Claim, h.Ancestors = claim.ID, claim.Ancestors
	return claim, c.append(ctx, h, random)
}

// Abandon tells a vault that a claim has gone on without it, whether that has the claim's own state or an ancestor's. It follows Look.
func (c *Copy) Abandon(ctx context.Context, claim Claim, now time.Time, random io.Reader) error {
	h := c.head.header
	switch {
	case c.head.Position == vault.Position{}, h.Flag == left:
		return nil
	case h.Claim != claim.ID && !claim.inherits(&h):
		return ErrTaken
	}
	h.Flag, h.Pass, h.Written = left, pass{}, now.Unix()
	return c.append(ctx, h, random)
}

func (c *Copy) append(ctx context.Context, h header, random io.Reader) error {
	h.After = c.head.Position
	write := newCrypt(c.Ring).write(&h, nil, random)
	write.Unaware, write.Claims = !c.head.rolledBack, true
	answer, err := link.Ask[vault.Head](ctx, c.Vault, write)
	if err == nil && answer.Position != write.Position() {
		return ErrMoved
	}
	return err
}

// Records passes write a group's rows, as records of package store.
func (c *Copy) Records(index group.Index, write func(record []byte) error) (err error) {
	const batchBytes = 256 << 10
	batch, size := store.NewDraft(nil), 0
	flush := func() {
		err = write(slices.Clone(batch.Seal()))
		batch, size = store.NewDraft(nil), 0
	}
	c.Rows(index).Scan(nil, nil, func(key, value []byte) bool {
		batch.Put(key, value)
		if size += len(key) + len(value); size >= batchBytes {
			flush()
		}
		return err == nil
	})
	if err == nil && size > 0 {
		flush()
	}
	return err
}
