package rejoin

// Poll has the reports that a replica has gathered since it last left Raft.
type Poll struct {
	Nonce   uint64
	reports map[int]*Report // by machine
	// Ticks counts those since it began.
	Ticks int
	// forgetful is the last of them at which the replica knew fewer machines than its host remembers.
	forgetful int
	// Fence is the term of the second round, or zero before it.
	Fence uint64
	// outset is the highest term of any member's first report.
	outset uint64
}

// whose turns a test of reports into one of machines, which the silent ones fail.
func (p *Poll) whose(is func(*Report) bool) func(machine int) bool {
	return func(machine int) bool { return p.reports[machine] != nil && is(p.reports[machine]) }
}

func (p *Poll) floor() (floor uint64) {
	for _, r := range p.reports {
		floor = max(floor, r.Floor)
	}
	return floor
}

func (p *Poll) anyJoined() bool {
	for _, r := range p.reports {
		if r.Joined {
			return true
		}
	}
	return false
}

// NewPoll is for a replica that has a term.
func NewPoll(nonce, term uint64) *Poll {
	return &Poll{Nonce: nonce, reports: map[int]*Report{}, outset: term}
}

// Take reports whether a report answers this poll, and is not a late one of the first round.
func (p *Poll) Take(from int, r *Report) bool {
	last := p.reports[from]
	if r.Nonce != p.Nonce || last != nil && last.Fence > r.Fence {
		return false
	}
	if last == nil {
		p.outset = max(p.outset, r.Term)
	}
	p.reports[from] = r
	return true
}
