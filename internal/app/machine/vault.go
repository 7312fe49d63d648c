package machine

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"time"

	"harborlane.example/spliced/internal/app/config"
	"harborlane.example/spliced/internal/app/node"
	"harborlane.example/spliced/internal/cluster/replica"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/keeper/link"
	"harborlane.example/spliced/internal/keeper/shipping"
	"harborlane.example/spliced/internal/keeper/shipping/client"
)

// A running phone tries to tell a vault that it has left after a second, and then ever less often, up to tellFormerEvery.
const tellFormerEvery = time.Minute

func (s Setup) dialer(vault string) (link.Dialer, error) {
	address, err := link.ParseAddress(vault)
	return client.Dialer(address, s.Config.Consensus(), s.seed.Ring(s.Config.Consensus())), err
}

// holds reports whether the settings name the vault of a Tenancy. Its host may change, and its key may not.
func holds(c *config.Config, t *config.Tenancy) bool {
	if t == nil || !c.ShipsToVault() {
		return false
	}
	named, _ := c.Vault.Named()
	held, _ := link.ParseAddress(t.Vault)
	return named.Key == held.Key
}

// enrol returns the vault of a phone that has one. It needs the directory's lock.
func (s Setup) enrol() (*node.Vault, error) {
	e, err := s.Dir.Enrolment()
	switch {
	case err != nil:
		return nil, err
	case e.Present != nil && !holds(s.Config, e.Present):
		return nil, fmt.Errorf("this wallet keeps its state in the vault %s, which the settings no longer name; "+
			"put that back, or change it with `spliced vault set` (SetVault in an app)", e.Present.Vault)
	case !s.Config.ShipsToVault():
		return nil, nil
	case e.Present == nil:
		e.Present = &config.Tenancy{Claim: shipping.NewClaim(rand.Reader)}
		e.Present.Claim.Ancestors, e.Earlier = e.Earlier, nil
	}
	if e.Present.Vault != s.Config.Vault.Address || e.Unchecked {
		e.Present.Vault = s.Config.Vault.Address
		if err := s.Dir.SaveEnrolment(e); err != nil {
			return nil, err
		}
	}
	dialer, err := s.dialer(e.Present.Vault)
	return &node.Vault{Dialer: dialer, Token: s.Config.Vault.Token, Claim: e.Present.Claim, Formers: e.Formers}, err
}

// SetVault has a stopped phone enrol with a vault at its next start, or do without one. It first leaves the vault that it has.
// Neither vault may have the wallet on another device, unless the user accepts the risk. The new one's state is then replaced.
func (s Setup) SetVault(ctx context.Context, vault config.Keeper, acceptRisk bool) error {
	if strings.TrimSpace(vault.Address) == "" {
		return op.BadField("vault", "is required; %q does without one", config.Declined)
	}
	text, c, err := s.Dir.WithVault(vault)
	if err != nil {
		return op.BadField("vault", "%v", err)
	}
	e, err := s.Dir.Enrolment()
	if err != nil {
		return err
	}
	moves := e.Present != nil && !holds(c, e.Present)
	occupied := c.ShipsToVault() && s.occupied(ctx, c.Vault.Address, e)
	switch {
	case occupied && !acceptRisk:
		return op.Errorf(op.Conflict, "%v", shipping.ErrOccupied)
	case !occupied && !moves:
		return s.Dir.ReplaceSettings(text)
	}
	settings := s.Dir.Replica(s.Config, s.seed)
	settings.Unattended = s.InApp
	host, err := replica.Open(settings)
	if err != nil {
		return err
	}
	defer host.Close()
	if moves {
		switch err := s.leave(ctx, host, e.Present); {
		case host.Err() != nil:
			return host.Err()
		case err != nil && !acceptRisk:
			return op.Errorf(op.Conflict, "%v. If another device has used this wallet since, going on here can forfeit its channels; "+
				"to leave the vault all the same, add accept_risk (--accept-risk)", err)
		case err != nil:
			e.Formers = append(e.Formers, *e.Present)
		}
	}
	e.Present, e.Earlier = nil, e.Line()
	if occupied {
		if e.Present, err = s.fence(ctx, c.Vault.Address, e.Earlier); err != nil {
			return explain(err)
		}
		e.Earlier = nil
	}
	if err := s.Dir.ReplaceSettings(text); err != nil {
		return err
	}
	return s.Dir.SaveEnrolment(e)
}

// occupied reports whether a vault has a stranger's state for the seed. If it is out of reach, the wallet's start finds that out.
func (s Setup) occupied(ctx context.Context, vault string, e config.Enrolment) (occupied bool) {
	claim := shipping.Claim{Ancestors: e.Earlier}
	if e.Present != nil {
		claim = e.Present.Claim
	}
	ctx, cancel := context.WithTimeout(ctx, shipping.Patience)
	defer cancel()
	_ = s.withHead(ctx, vault, func(stored *shipping.Copy) error {
		occupied = stored.Occupied(claim)
		return nil
	})
	return occupied
}

// fence takes the wallet from whichever device has it at a vault.
func (s Setup) fence(ctx context.Context, vault string, line []shipping.Ancestor) (*config.Tenancy, error) {
	t := &config.Tenancy{Vault: vault}
	return t, s.withHead(ctx, vault, func(stored *shipping.Copy) (err error) {
		if err := stored.Hold(ctx); err != nil && !shipping.NoState(err) {
			return err
		}
		t.Claim, err = stored.Fence(ctx, line, time.Now(), rand.Reader)
		return err
	})
}

// idle stands in for a state machine, so that a Shipper can judge the disk while the node does nothing.
type idle struct{}

func (idle) Step([]any) (never time.Time) { return never }
func (idle) Stop()                        {}

func (s Setup) leave(ctx context.Context, host *replica.Host, t *config.Tenancy) error {
	if host.FirstRun() { // It has no state to judge, and its groups must find their stores empty.
		return s.abandon(ctx, t)
	}
	dialer, err := s.dialer(t.Vault)
	if err != nil {
		return err
	}
	vault := client.New(dialer)
	defer vault.Close()
	birth, _ := s.Dir.RestoreHeight(s.Config)
	shipper := shipping.New(shipping.Config{
		Ring: s.seed.Ring(s.Config.Consensus()), Claim: t.Claim, Token: s.Config.Vault.Token,
		Imprint: host.Disk().Imprint, Birth: int32(birth), Leave: true, Call: vault.Send,
	})
	for _, index := range []group.Index{group.Control, group.Shard(0)} {
		host.Add(replica.GroupID{Index: index}, shipper.Wrap(func(group.Env) group.App { return idle{} }))
	}
	for {
		status, changed := shipper.Watch()
		if status.State == shipping.Left {
			return nil
		} else if status.State >= shipping.Detached {
			return errors.New(status.Trouble)
		}
		select {
		case <-changed:
		case <-host.Done():
			return host.Err()
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// tellFormers keeps trying to tell each vault that the wallet has left unheard, since a restore from there would pass for exact.
func (s Setup) tellFormers(log *slog.Logger) (end func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var (
		telling sync.WaitGroup
		saving  sync.Mutex
	)
	e, _ := s.Dir.Enrolment() // The start has read it.
	for _, former := range slices.Clone(e.Formers) {
		telling.Go(func() {
			for pause := time.Second; ; pause = min(2*pause, tellFormerEvery) {
				if err := s.abandon(ctx, &former); err == nil || errors.Is(err, shipping.ErrTaken) {
					break
				}
				select {
				case <-ctx.Done():
					return
				case <-time.After(pause):
				}
			}
			saving.Lock()
			defer saving.Unlock()
			e.Formers = slices.DeleteFunc(e.Formers, func(t config.Tenancy) bool { return t.Claim.ID == former.Claim.ID })
			if err := s.Dir.SaveEnrolment(e); err != nil {
				log.Warn("cannot note that a former vault has been told", "error", err)
			}
		})
	}
	return func() {
		cancel()
		telling.Wait()
	}
}

func (s Setup) abandon(ctx context.Context, t *config.Tenancy) error {
	return s.withHead(ctx, t.Vault, func(stored *shipping.Copy) error { return stored.Abandon(ctx, t.Claim, time.Now(), rand.Reader) })
}

// withHead calls use once a vault has shown its head, or that it has none.
func (s Setup) withHead(ctx context.Context, address string, use func(*shipping.Copy) error) error {
	dialer, err := s.dialer(address)
	if err != nil {
		return err
	}
	vault := client.New(dialer)
	defer vault.Close()
	stored := &shipping.Copy{Vault: vault, Ring: s.seed.Ring(s.Config.Consensus())}
	if err := stored.Look(ctx, false); err != nil && !shipping.NoState(err) {
		return err
	}
	return use(stored)
}
