package risk

import (
	"slices"

	"harborlane.example/spliced/internal/base/ln"
)

// Pool is the control group's account of the limit on strangers. It never records less for a shard than that shard
// holds, and grants nothing that would take the sum past the limit. Its exported fields are stored.
type Pool struct {
	// Overrides is the control group's count of them. After another, the loans may be out of date.
	Overrides uint32 `cbor:"1,keyasint,omitzero"`
	// Loans is indexed by shard.
	Loans []Loan `cbor:"2,keyasint"`

	// Once the leases come to over open, each peer is held to quota, unless that is zero.
	open, quota ln.Msat
}

// KeepQuotas keeps a part of a limit for each of so many peers, which the others cannot take by holding payments. Those parts
// come to half of the limit at most, and none is under least. It is for peers whose number is known, and must precede each Hear.
func (p *Pool) KeepQuotas(limit ln.Sat, peers int, least ln.Sat) {
	if peers > 1 {
		quota := max(least, limit/ln.Sat(2*peers))
		p.open, p.quota = max(limit/2, limit-ln.Sat(peers-1)*quota).Msat(), quota.Msat()
	}
}

// Loan is the Pool's side of one shard's Lease.
type Loan struct {
	Last  Report    `cbor:"1,keyasint,omitzero"`
	State LoanState `cbor:"2,keyasint,omitzero"`
	// Slots is how many the shard had at the last Resize.
	Slots int `cbor:"3,keyasint,omitzero"`
}

// LoanState says whether a shard may hold more than it uses. The numbers are stored.
type LoanState uint8

const (
	// exact: the shard reports whatever it stops using, so a Recall would gain nothing.
	exact LoanState = iota
	// roomy: the shard keeps its last Grant for further payments.
	roomy
	// recalled: a Recall is unanswered.
	recalled
	// unknown: a Recall with Recount is unanswered.
	unknown
)

// Shards carries a Pool's messages.
type Shards interface {
	Grant(shard int, g Grant)
	Recall(shard int, r Recall)
}

// Resize takes the number of slots that each shard has. The Pool grants nothing until every shard that has gained
// or lost some has said what it holds, since HTLCs move with them. For a new Pool that is all of them: they may have HTLCs from
// before the limit, or leases that a lost record gave them.
func (p *Pool) Resize(slots []int, out Shards) {
	loans := make([]Loan, len(slots))
	copy(loans, p.Loans)
	for i, n := range slots {
		switch {
		case n == 0:
			loans[i] = Loan{}
		case n != loans[i].Slots:
			loans[i].State = unknown
			out.Recall(i, Recall{Recount: true})
		}
		loans[i].Slots = n
	}
	p.Loans = loans
}

// Hear takes a shard's Report, and answers every request that can now be decided.
func (p *Pool) Hear(shard int, r Report, limit ln.Sat, out Shards) {
	loan := &p.Loans[shard]
	loan.Last = r
	if loan.State != unknown || r.Recounted {
		loan.State = exact
	}
	if p.any(unknown) {
		return
	}
	for i := range p.Loans {
		if p.Loans[i].Last.Wants > 0 {
			p.serve(i, limit.Msat(), out)
		}
	}
}

// serve gives a shard less than it wants, or a quota, only when no other shard has anything to give back.
func (p *Pool) serve(shard int, limit ln.Msat, out Shards) {
	loan := &p.Loans[shard]
	lacks, free := loan.Last.Wants-loan.Last.Holds, max(0, limit-p.Lent())
	quota := p.quota
	if open := p.open - p.Lent(); quota > 0 && lacks <= open {
		free, quota = open, 0
	}
	if lacks > free || quota > 0 {
		p.recall(out)
		if p.any(recalled) {
			return
		}
	}
	// The headroom spares the shard a request for each small payment.
	headroom := limit / ln.Msat(2*len(p.Loans))
	loan.Last.Holds += min(lacks+headroom, free)
	loan.Last.Wants, loan.State = 0, roomy
	out.Grant(shard, Grant{Ticket: loan.Last.Ticket, Lease: loan.Last.Holds, Quota: quota})
}

// Shrink takes back what the shards do not use, if their leases are over a limit that has fallen. It reports whether it has recalled any.
func (p *Pool) Shrink(limit ln.Sat, out Shards) bool {
	over := p.Lent() > limit.Msat() && p.any(roomy)
	if over {
		p.recall(out)
	}
	return over
}

func (p *Pool) recall(out Shards) {
	for i := range p.Loans {
		if p.Loans[i].State == roomy {
			p.Loans[i].State = recalled
			out.Recall(i, Recall{})
		}
	}
}

func (p *Pool) any(state LoanState) bool {
	return slices.ContainsFunc(p.Loans, func(l Loan) bool { return l.State == state })
}

// Lent is the sum of the leases.
func (p *Pool) Lent() (sum ln.Msat) {
	for _, l := range p.Loans {
		sum += l.Last.Holds
	}
	return sum
}
