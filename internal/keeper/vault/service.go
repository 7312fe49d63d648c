package vault

import (
	"cmp"
	"context"
	"errors"
	"math"
	"time"

	"harborlane.example/spliced/internal/crypto/curve"
	"harborlane.example/spliced/internal/keeper/link"
	"harborlane.example/spliced/internal/keeper/token"
)

// Service has the vault's rules. All its state is in the Store, so any number can share one. It has no sockets or
// goroutines, and the simulator calls it directly.
type Service struct {
	Store  Store
	Tokens token.Issuer
	Quota  Quota
	Now    func() time.Time
	// OnAskToSeal, if set, is called when a new device finds a wallet's head open.
	OnAskToSeal func(ctx context.Context, wallet curve.Point, a Account)
}

// account is an Account as one call has read it.
type account struct {
	Account
	id curve.Point
	// rollback is the store's last.
	rollback Rollback
}

// Call implements link.Service.
func (s *Service) Call(ctx context.Context, caller curve.Point, request any) (any, error) {
	a, err := s.load(ctx, caller)
	if r, ok := request.(*Enrol); ok && errors.Is(err, link.NotEnrolled) {
		a, err = s.enrol(ctx, caller, r)
	}
	if err != nil {
		return nil, err
	}
	switch r := request.(type) {
	case *Enrol, *GetHead:
		return s.head(a), nil
	case *Write:
		return s.write(ctx, a, r)
	case *Read:
		entries, err := s.Store.Entries(ctx, caller, r.From, cmp.Or(r.Count, math.MaxUint32), MaxBody)
		return &Entries{entries}, err
	case *AskToSeal:
		if r.Hold {
			if err := s.hold(ctx, a); err != nil {
				return nil, err
			}
		}
		head := s.head(a)
		if (head.Open || head.RolledBack) && s.OnAskToSeal != nil {
			s.OnAskToSeal(ctx, caller, a.Account)
		}
		return head, nil
	case *GetMark:
		data, err := s.Store.Mark(ctx, caller, r.Machine)
		return &Mark{data}, err
	case *PutMark:
		return &Mark{}, s.putMark(ctx, a, r)
	}
	return nil, link.Invalid.Errorf("that message is no call")
}

// Enrolled implements link.Service.
func (s *Service) Enrolled(ctx context.Context, caller curve.Point) (bool, error) {
	_, err := s.load(ctx, caller)
	if errors.Is(err, link.NotEnrolled) {
		return false, nil
	}
	return err == nil, err
}

func (s *Service) load(ctx context.Context, id curve.Point) (*account, error) {
	stored, rollback, err := s.Store.Account(ctx, id)
	if errors.Is(err, ErrNoAccount) {
		return nil, link.NotEnrolled.Errorf("the vault has nothing for this seed")
	}
	return &account{stored, id, rollback}, err
}

func (s *Service) enrol(ctx context.Context, id curve.Point, r *Enrol) (*account, error) {
	terms, err := s.Tokens.Check(r.Token, s.Now())
	if err != nil {
		return nil, err
	}
	if err := s.Store.Enrol(ctx, id, terms, Account{Token: terms.Name, Head: Head{First: 1}}); err != nil {
		return nil, err
	}
	return s.load(ctx, id)
}

func (s *Service) head(a *account) *Head {
	head := a.Head
	head.RolledBack, head.Quota = head.Number > 0 && a.Rollback != a.rollback, s.room(a)
	head.Moved = head.RolledBack && onlyMoves(a.Rollback, a.rollback)
	return &head
}

// room is what the marks leave of the quota, for entries.
func (s *Service) room(a *account) int64 { return s.Quota.Bytes - int64(a.Marks)*MaxMark }

// putMark writes the account only for a new number. A change that had read the account before undoes that, until the next put.
func (s *Service) putMark(ctx context.Context, a *account, m *PutMark) error {
	if m.Machine >= MaxMachines || len(m.Data) > MaxMark {
		return link.Invalid.Errorf("a mark has at most %d bytes, and a machine's number is below %d", MaxMark, MaxMachines)
	}
	err := s.update(ctx, a, func(c *Change) (bool, error) {
		if m.Machine < a.Marks {
			return false, nil
		}
		if c.Account.Marks = m.Machine + 1; a.Head.Bytes+int64(c.Account.Marks)*MaxMark > s.Quota.Bytes {
			return false, link.OverQuota.Errorf("the marks of %d machines do not fit in a quota of %d bytes", c.Account.Marks, s.Quota.Bytes)
		}
		return true, nil
	})
	if err != nil {
		return err
	}
	return s.Store.PutMark(ctx, a.id, m.Machine, m.Data)
}

func (s *Service) write(ctx context.Context, a *account, w *Write) (*Head, error) {
	if len(w.Header) > MaxHeader || len(w.Body) > MaxBody {
		return nil, link.Invalid.Errorf("an entry has a header of at most %d bytes, and a body of at most %d", MaxHeader, MaxBody)
	}
	at := w.Position()
	if w.KeepFrom > at.Number {
		return nil, link.Invalid.Errorf("a write cannot delete its own entry")
	}
	err := s.update(ctx, a, func(c *Change) (bool, error) {
		switch {
		case a.Head.Position == at: // A commit can be visible before it is durable, so a repeat is acknowledged only after writing again.
			return true, nil
		case a.Head.Position != w.After, w.Unaware && s.head(a).RolledBack:
			return false, nil
		case s.held(a, w):
			return false, link.Busy.Errorf("a new device is restoring this wallet")
		}
		return true, s.extend(ctx, a, w, at, c)
	})
	if err != nil {
		return nil, err
	}
	return s.head(a), nil
}

// update commits the change that fill makes, if any, and leaves the result in a. It begins again if the head has moved.
func (s *Service) update(ctx context.Context, a *account, fill func(*Change) (commit bool, _ error)) error {
	for {
		change := Change{Was: a.Head.Position, Account: a.Account}
		if commit, err := fill(&change); err != nil || !commit {
			return err
		}
		if err := s.pace(&change.Account); err != nil {
			return err
		}
		if err := s.Store.Commit(ctx, a.id, change); !errors.Is(err, ErrMoved) {
			a.Account = change.Account
			return err
		}
		moved, err := s.load(ctx, a.id)
		if err != nil {
			return err
		}
		*a = *moved
	}
}

// hold is undone by a write that had read the account before it. The claim then misses the head, and its device asks again.
func (s *Service) hold(ctx context.Context, a *account) error {
	return s.update(ctx, a, func(c *Change) (bool, error) {
		c.Account.HeldUntil = s.Now().Add(HoldFor).UnixNano()
		return true, nil
	})
}

// held ignores a hold that only a wrong clock can have made.
func (s *Service) held(a *account, w *Write) bool {
	left, head := time.Duration(a.HeldUntil-s.Now().UnixNano()), s.head(a)
	seals := !w.Open && (head.Open || head.RolledBack)
	return left > 0 && left <= 2*HoldFor && !w.Claims && !seals
}

// maxOverdrafts bounds what claims can add to a full quota, at 36 kB.
const maxOverdrafts = 16

// extend fills in the change that makes an entry the head.
func (s *Service) extend(ctx context.Context, a *account, w *Write, at Position, c *Change) error {
	head := Head{
		Position: at, After: w.After, Header: w.Header, Open: w.Open,
		First: max(a.Head.First, w.KeepFrom), Bytes: a.Head.Bytes + w.Size(),
	}
	if head.First > a.Head.First {
		freed, err := s.Store.Size(ctx, a.id, a.Head.First, head.First)
		if err != nil {
			return err
		}
		head.Bytes -= freed
	}
	switch {
	case head.Bytes <= s.room(a):
		c.Account.Overdrafts = 0
	case head.Bytes <= a.Head.Bytes:
	case w.Claims && len(w.Body) <= MaxHeader && a.Overdrafts < maxOverdrafts:
		c.Account.Overdrafts++
	default:
		return link.OverQuota.Errorf("the wallet has %d bytes in the vault, and may have %d", a.Head.Bytes, s.room(a))
	}
	if w.Claims {
		c.Account.HeldUntil = 0
	}
	c.Account.Head, c.Account.Rollback, c.Entry, c.DeleteFrom = head, a.rollback, &w.Entry, a.Head.First
	return nil
}

func (s *Service) pace(a *Account) error {
	now := s.Now()
	ahead := max(0, time.Duration(a.PaidUntil-now.UnixNano()))
	if ahead > 2*s.Quota.Burst { // A clock was wrong, which must not lock the wallet out.
		ahead = 0
	}
	if ahead > s.Quota.Burst {
		return link.Busy.Errorf("the wallet writes more than once in %v", s.Quota.WriteEvery)
	}
	a.PaidUntil = now.Add(ahead + s.Quota.WriteEvery).UnixNano()
	return nil
}
