package electrum

import (
	"encoding/json"
	"errors"
	"maps"
	"os"
	"sync"
	"time"

	"harborlane.example/spliced/internal/chain"
)

// Public servers meter their clients. ElectrumX delays each call of one that has cost much, fails a call that has waited 30 s, charges
// heavily for each failure, and then bans the client's subnet. A banned phone cannot punish, so it must stay well clear of that.

const (
	// maxWindow is the most requests that are sent before their answers are awaited, and windowTime what they should take.
	maxWindow, windowTime = 500, 10 * time.Second
	// throttledRetry is the least wait after a server has throttled us. It forgives more in that time than a failed try costs.
	throttledRetry = time.Minute
)

// nextWindow is as many requests as fit in windowTime, at the pace of the last ones.
func nextWindow(answered int, took time.Duration) int {
	return int(min(maxWindow, max(linesAtOnce, time.Duration(answered)*windowTime/max(took, 1))))
}

var errThrottled = errors.New("it is busy, or finds that we ask too much")

// throttles reports whether a refusal is ElectrumX's "excessive resource usage" or "server busy".
func throttles(refusal error) bool {
	return chain.HasCode(refusal, -101) || chain.HasCode(refusal, -102)
}

// Costs are in ElectrumX's units, of which a client may use 1,000 freely and is banned at 10,000. It forgives one a second.
const (
	bytesPerUnit, refusalCost = 5000, 100
	// Peers may cost us wholeAllowance at once, and after that a unit in each unitTime. So may refused broadcasts.
	wholeAllowance, unitTime = 3000, 2 * time.Second
	// overdraft is how far a look-up may pass that before the connection is closed, which alone cancels its open requests.
	overdraft = 500
)

var errOverdrawn = errors.New("a peer's look-ups have cost too much")

// allowance bounds what one kind of request may cost us at one server. It is safe for concurrent use, and nil is boundless.
type allowance struct {
	mu sync.Mutex
	// whole is when all of it will have been earned back.
	whole time.Time
}

// covers reports whether that many units are left.
func (a *allowance) covers(units int) bool {
	if a == nil {
		return true
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	return wholeAllowance-int(max(0, time.Until(a.whole))/unitTime) >= units
}

func (a *allowance) charge(m message) {
	if a == nil {
		return
	}
	units := 1 + len(m.result)/bytesPerUnit
	if m.refusal != nil {
		units += refusalCost
	}
	a.spend(units)
}

func (a *allowance) spend(units int) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.whole = time.Now().Add(max(0, time.Until(a.whole)) + time.Duration(units)*unitTime)
}

// allowanceFile carries the allowances from run to run, since a hub can have the app started as often as it likes.
type allowanceFile struct {
	path    string
	servers []*server
	// saved has the Unix time at which each is whole again, unless it is so already.
	saved map[string]int64
}

func (f *allowanceFile) allowances() map[string]*allowance {
	byName := map[string]*allowance{}
	for _, one := range f.servers {
		byName[one.Addr], byName[one.Addr+" broadcasts"] = &one.allowance, &one.broadcasts
		byName[one.Addr+" guesses"] = &one.guesses
	}
	return byName
}

// load believes no debt beyond the greatest, which is all that a clock that was wrong can then cost.
func (f *allowanceFile) load() {
	if data, err := os.ReadFile(f.path); err != nil || json.Unmarshal(data, &f.saved) != nil {
		return
	}
	for name, a := range f.allowances() {
		owed := time.Until(time.Unix(f.saved[name], 0))
		a.whole = time.Now().Add(min(max(0, owed), (wholeAllowance+overdraft)*unitTime))
	}
}

func (f *allowanceFile) save() error {
	owing := map[string]int64{}
	for name, a := range f.allowances() {
		a.mu.Lock()
		if time.Until(a.whole) > 0 {
			owing[name] = a.whole.Unix()
		}
		a.mu.Unlock()
	}
	if maps.Equal(owing, f.saved) {
		return nil
	}
	f.saved = owing
	data, err := json.Marshal(owing)
	if err != nil {
		return err
	}
	return os.WriteFile(f.path, data, 0o600)
}

// forPeer returns the session as one that can only look things up, at the cost of the peers' allowance.
func (s *session) forPeer() *session {
	return &session{conn: &conn{s.link, &s.server.allowance}, client: s.client, server: s.server}
}
