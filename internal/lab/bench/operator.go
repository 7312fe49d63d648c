package bench

import (
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/hub"
	"harborlane.example/spliced/internal/lab/proc"
	"harborlane.example/spliced/internal/lab/record"
	"harborlane.example/spliced/internal/lab/workload"
)

// officePoll is how often a hub host looks whether the operator has come to it.
const officePoll = 10 * time.Millisecond

// operator is the hub's owner. It works on the machine that leads the control group, so no order crosses
// the network. It notes each step on the board, and the next leader's carries on from there.
type operator struct {
	*machine
	node *proc.Child
	// helpers runs its duties, and the reading of commitments, which must not hold up an order.
	helpers *errgroup.Group
	// known has the last word on each settlement, oldest first.
	known []*record.Settlement
}

// operate is the operator whenever this machine leads.
func (m *machine) operate(ctx context.Context) error {
	return poll(ctx, officePoll, func() (bool, error) {
		return m.atOffice(func(ctx context.Context, child *proc.Child) error {
			defer m.setSettling(false)
			return (&operator{machine: m, node: child}).work(ctx)
		})
	})
}

func (m *machine) setSettling(settling bool) {
	m.locked(func() {
		if m.unsent.Status.Settling != settling {
			m.unsent.Status.Settling = settling
			m.hurry()
		}
	})
}

func (o *operator) work(ctx context.Context) error {
	reached, err := milestones.Last(ctx, o.board)
	if err != nil {
		return err
	}
	o.helpers, ctx = errgroup.WithContext(ctx)
	onDuty, relieve := context.WithCancel(ctx)
	defer relieve()
	relieved := make(chan struct{})
	o.helpers.Go(func() error {
		defer close(relieved)
		if reached.Stage >= drained {
			return nil
		}
		if err := o.onceBegun(o.serve)(onDuty); onDuty.Err() == nil {
			return err
		}
		return nil
	})
	o.helpers.Go(func() error { return o.push(ctx) })
	o.helpers.Go(func() error {
		return o.eachMilestone(ctx, "operator", func(ctx context.Context, m milestone) (stock, error) {
			if m.Stage >= drained {
				relieve()
				<-relieved
				<-o.begun
			}
			return o.takeStock(ctx, m)
		})
	})
	return o.helpers.Wait()
}

// ask calls the machine's node, and again if the refusal is retryable.
func ask[A, R any](ctx context.Context, node *proc.Child, method proc.Method[A, R], args A) (answer R, err error) {
	err = poll(ctx, retryEvery, func() (_ bool, err error) {
		answer, err = method.Call(ctx, node, args)
		if refusal, refused := errors.AsType[*op.Error](err); refused && refusal.Code.Retryable() {
			return false, nil
		}
		return true, err
	})
	return answer, err
}

func (o *operator) takeStock(ctx context.Context, m milestone) (s stock, err error) {
	var wallet *op.Wallet
	if m.Height > 0 {
		if err := poll(ctx, retryEvery, func() (_ bool, err error) {
			wallet, err = ask(ctx, o.node, hub.GetWallet, &op.GetWallet{})
			return err == nil && wallet.Height >= m.Height, err
		}); err != nil {
			return s, err
		}
	}
	if m.Stage == closing || m.Stage == reading {
		// Over a close's delay, a shard can fall hundreds of blocks behind the wallet.
		if err := poll(ctx, retryEvery, func() (bool, error) {
			height, err := ask(ctx, o.node, hub.ShardsHeight, proc.None{})
			return height >= m.Height, err
		}); err != nil {
			return s, err
		}
	}
	switch m.Stage {
	case started:
		err = o.introduce(ctx)
	case opening:
		s.Fundings, err = o.open(ctx, m.Round-toHub)
	case announced:
		err = o.awaitGraph(ctx)
	case draining:
		s, err = o.survey(ctx)
	case drained:
		err = o.listSettlements(ctx)
	case final:
		s.Doubt, err = o.clockDoubt(ctx)
		if err == nil && len(o.file.Intakes) > 0 {
			s.Onboarding, err = o.readOnboarding(ctx)
		}
	case readingBack:
		s, err = o.readFinals(ctx, m.Round-toHub, m.Patience)
	case closesDue:
		err = o.forceClose(ctx)
	case closing:
		s, err = o.surveyCloses(ctx)
	case balancing:
		s.Balance, s.Metrics, err = o.timeReads(ctx)
	case evicting:
		s.InMemory, err = ask(ctx, o.node, hub.InMemory, proc.None{})
	}
	s.HubWallet = wallet
	return s, err
}

func (o *operator) introduce(ctx context.Context) error {
	id, err := ask(ctx, o.node, hub.Ready, proc.None{})
	if err != nil {
		return err
	}
	if err := o.awaitLayout(ctx); err != nil {
		return err
	}
	address, err := ask(ctx, o.node, hub.NewAddress, &op.NewAddress{})
	if err != nil {
		return err
	}
	return hubIs.Post(ctx, o.board, only, hubIdentity{id, address.Script})
}

// awaitLayout waits until a new hub has the replicas that the workload asks for, as the manual says to before funding it.
func (o *operator) awaitLayout(ctx context.Context) error {
	if o.file.Hub == (workload.Hub{}) {
		return nil
	}
	return o.insist(ctx, hub.CheckSettled)
}

// survey takes stock of the drain. In a run in turns, the hub's ends are left until their peers return.
func (o *operator) survey(ctx context.Context) (stock, error) {
	open, err := ask(ctx, o.node, hub.ListSettlements, &op.ListSettlements{OpenOnly: true})
	if err != nil {
		return stock{}, err
	}
	var ends []op.Channel
	if !o.inTurns() {
		ends, err = ask(ctx, o.node, hub.AllNotIdle, proc.None{})
	}
	s := notIdle(ends)
	s.Settling = len(open.Settlements)
	return s, err
}

func (o *operator) surveyCloses(ctx context.Context) (stock, error) {
	plan, err := o.plan()
	if err != nil {
		return stock{}, err
	}
	picked := pickToClose(plan, o.Close)
	ends := make([][]op.Channel, len(picked))
	err = inParallel(ctx, len(picked), callsAtOnce, func(ctx context.Context, i int) (err error) {
		ends[i], err = ask(ctx, o.node, hub.ListChannels, &op.ListChannels{Alias: o.channels[picked[i]].Hint.Channel})
		return err
	})
	return notClosed(slices.Concat(ends...), picked, o.channels), err
}

// snapshots reads the hub's ends of the channels with the given numbers.
func (o *operator) snapshots(ctx context.Context, numbers []int) ([]record.Snapshot, error) {
	return ask(ctx, o.node, hub.Snapshots, hub.Reading{Clock: o.clock, Channels: o.aliasesOf(numbers)})
}

func (o *operator) aliasesOf(numbers []int) (all []ln.ShortID) {
	for _, n := range numbers {
		all = append(all, o.channels[n].Hint.Channel)
	}
	return all
}

func (o *operator) readOnboarding(ctx context.Context) (*record.Onboarding, error) {
	scheduled := map[ln.ChannelID]bool{}
	for _, c := range o.channels {
		scheduled[c.ID] = true
	}
	ends, listErr := ask(ctx, o.node, hub.ListChannels, &op.ListChannels{})
	export, err := ask(ctx, o.node, hub.Export, proc.None{})
	return &record.Onboarding{Channels: slices.DeleteFunc(ends, func(c op.Channel) bool { return scheduled[c.ID] }), Export: export}, errors.Join(listErr, err)
}

func (o *operator) forceClose(ctx context.Context) error {
	plan, err := o.plan()
	if err != nil {
		return err
	}
	picked := pickToClose(plan, o.Close)
	return inParallel(ctx, ceilDiv(len(picked), 2), callsAtOnce, func(ctx context.Context, i int) error {
		_, err := ask(ctx, o.node, hub.CloseChannel, &op.Close{Channel: o.channels[picked[2*i]].Hint.Channel, Force: true})
		return err
	})
}
