package electrum

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/singleflight"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/sys/bell"
)

const (
	// The wait before a new connection doubles from firstRetry. A dial that fails costs little, but a session that fails may have
	// subscribed to every script. One that has lasted steady starts the waits over.
	firstRetry, lastDialRetry, lastRetry = 250 * time.Millisecond, 8 * time.Second, 4 * time.Minute
	steady                               = time.Minute
	// feesEvery is the time between estimates while no block comes. They are also all that keeps a connection alive.
	feesEvery = 2 * time.Minute
)

// server is what the Client knows of one. Its mu guards the fields from session on.
type server struct {
	Server
	// redial cuts the wait for a new connection short.
	redial bell.Bell
	turns  patience
	txs    txCache
	// allowance is for the peers' look-ups, broadcasts for the transactions that it refuses, and guesses for those that it lacks.
	allowance, broadcasts, guesses allowance
	// wary says that its histories have overwhelmed a session, so later ones ask for one at a time, and overlong has those that then did.
	wary     bool
	overlong map[scriptHash]bool
	// bulky says the same of its transactions.
	bulky bool
	// meters says that it is an ElectrumX, or has throttled a scan.
	meters bool
	// sifted says of each suspect that it has given whether that is the spend.
	sifted map[suspect]bool
	// paid has the mean rates of its last blocks.
	paid map[chain.Cursor]ln.FeeRate
	// leanUntil is when its sessions may search for foreign outputs again.
	leanUntil time.Time
	// overflowed says that a look into its mempool has been too large, so later ones are only for what the readers watch.
	overflowed atomic.Bool
	// session is nil while there is no connection, and failure then says why, unless the first is still being made.
	session *session
	failure error
	excuse  excuse
	sent    verdictLog
	// findings are those of the session's last pass, or nil.
	findings *findings
	// greeting is its quote while it has no findings: the first of this session, or the last of the one before.
	greeting *quote
	// heardSince is the end of the session's first pass, or of its last outage. probing is when the open ping was sent.
	heardSince, probing time.Time
	// holding says that a block is waiting for it, and held for how long blocks have lately done so.
	holding bool
	held    time.Duration
}

// findings are what one server has shown at one tip.
type findings struct {
	// upTo is the last block that its chain shared with the best one.
	upTo chain.Cursor
	// announced is the tip that it had told of.
	announced *announcement
	quote     quote
	byReader  map[string]*result
	// waiting has the unconfirmed transactions of the watched scripts.
	waiting map[scriptHash][]chainhash.Hash
	// absent is the searcher's.
	absent map[chainhash.Hash]bool
}

// session is one connection to a server, with the state that lasts only as long.
type session struct {
	*conn
	client *Client
	server *server
	// news and posted wake the goroutines that search and broadcast.
	news, posted bell.Bell
	prefetching  singleflight.Group

	noticeMu sync.Mutex
	tip      *announcement
	// statuses has each subscribed script. It is nil for one whose subscription is unanswered.
	statuses map[scriptHash]*status

	searcher
}

// keepConnected runs one session after another.
func (c *Client) keepConnected(ctx context.Context, to *server) {
	for wait := firstRetry; ; wait *= 2 {
		began := time.Now()
		subscribed, err := c.runSession(ctx, to)
		if ctx.Err() != nil {
			return
		}
		c.lose(to, err, began)
		switch {
		case errors.Is(err, errThrottled):
			wait = min(max(wait, throttledRetry), lastRetry)
		case time.Since(began) >= steady:
			wait = firstRetry
		case subscribed:
			wait = min(wait, lastRetry)
		default:
			wait = min(wait, lastDialRetry)
		}
		select {
		case <-ctx.Done():
			return
		case <-to.redial:
			wait = firstRetry
		case <-time.After(wait):
		}
	}
}

func (c *Client) runSession(ctx context.Context, to *server) (subscribed bool, err error) {
	dialing, cancel := context.WithTimeout(ctx, silence)
	defer cancel()
	socket, err := c.dial(dialing, to.Addr)
	if err != nil {
		return false, err
	}
	s := &session{
		conn: newConn(ctx, socket, to.secure(socket)), client: c, server: to, news: bell.New(), posted: bell.New(),
		statuses: map[scriptHash]*status{}, searcher: newSearcher(),
	}
	c.update(func() { to.session = s })
	var running sync.WaitGroup
	defer running.Wait()
	running.Go(func() { s.end(s.read(s.notify)) })
	if err := s.greet(); err != nil {
		return false, s.fail(err)
	}
	metered := to.meters
	running.Go(func() { s.end(s.broadcast(metered)) })
	running.Go(func() { s.end(s.probe()) })
	// The histories need no headers, so the two are downloaded side by side.
	var histories errgroup.Group
	histories.Go(s.refreshWatched)
	running.Go(func() { _ = histories.Wait() }) // watch reports the error.
	return true, s.fail(s.watch(histories.Wait))
}

// lose holds nothing against a server whose connection is from before a suspension.
func (c *Client) lose(one *server, err error, dialled time.Time) {
	c.update(func() {
		connected := one.session != nil
		if q, given := one.quoted(); given {
			one.greeting = &q
		}
		one.session, one.findings = nil, nil
		if errors.Is(err, errWoken) || dialled.Before(c.awake) {
			return
		}
		if one.failure == nil {
			c.log.Warn("Electrum server fails; trying again", "server", one.Addr, "error", err)
		}
		one.failure = err
		one.excuse.note(err, connected, c.upFor(), time.Now())
	})
}

func (s *session) greet() error {
	var software json.RawMessage
	if err := s.call(&software, "server.version", "spliced", []string{oldestVersion, sessionVersion}); err != nil {
		return err
	}
	s.server.meters = s.server.meters || bytes.Contains(software, []byte(`"ElectrumX`))
	var genesis chain.Hex
	var estimate float64
	tip := new(announcement)
	first, subscription := newRequest(&genesis, "blockchain.block.header", 0), newRequest(tip, subscribeHeaders)
	if err := s.batch(first, subscription, askEstimate(&estimate)); err != nil {
		return err
	}
	if err := cmp.Or(first.refusal, subscription.refusal); err != nil {
		return err
	}
	if first := chainhash.DoubleHashH(genesis); first != *s.client.network.GenesisHash {
		return fmt.Errorf("%w: it does not serve %s; its first block is %v", errWrongNetwork, s.client.network.Name, first)
	}
	if !s.isChecked() {
		s.setGreeting(quote{rate: rateOf(estimate), height: tip.Height})
	}
	s.noticeMu.Lock()
	defer s.noticeMu.Unlock()
	if s.tip == nil { // A notification is newer.
		s.tip = tip
	}
	return nil
}

func (s *session) setGreeting(q quote) {
	s.client.update(func() {
		if s.ctx.Err() == nil {
			s.server.greeting = &q
		}
	})
}

func (s *session) notify(m message) {
	s.noticeMu.Lock()
	defer s.noticeMu.Unlock()
	if m.tip != nil {
		s.tip = m.tip
	} else if _, subscribed := s.statuses[*m.script]; subscribed {
		s.statuses[*m.script] = &m.status
	}
	s.news.Ring()
}

func (s *session) announced() *announcement {
	s.noticeMu.Lock()
	defer s.noticeMu.Unlock()
	return s.tip
}

// watch makes a pass whenever the server or a reader has news. A pass that has nothing new to ask sends nothing.
// The searcher is not its own until awaitHistories has returned.
func (s *session) watch(awaitHistories func() error) error {
	var last findings
	var followed *announcement
	var best chain.Cursor
	for priced := (time.Time{}); ; {
		tip := s.announced()
		var err error
		if now := s.client.Tip(); tip != followed || now != best {
			best = now
			last.upTo, err = s.follow(tip)
		}
		// A server tells of a block before it tells of the scripts in it. This round trip usually lets those come first.
		if err == nil && (tip != followed || time.Since(priced) >= feesEvery) {
			if last.quote, err = s.readQuote(last.upTo.Height); err == nil && followed == nil && s.isChecked() {
				s.setGreeting(last.quote)
			}
			followed, priced = tip, time.Now()
		}
		if err == nil {
			err = awaitHistories()
		}
		if err == nil {
			last.byReader, err = s.search(s.client.queries(), last.upTo.Height)
		}
		if err != nil {
			return err
		}
		last.announced, last.waiting, last.absent = tip, s.listWaiting(), s.absent
		s.client.take(s, last)
		if err := s.sift(); err != nil {
			return err
		}
		if err := s.scan(priced.Add(feesEvery)); err != nil {
			return err
		}
		select {
		case <-s.ctx.Done():
			return context.Cause(s.ctx)
		case <-s.news:
		case <-time.After(time.Until(priced.Add(feesEvery))):
		}
	}
}

// take ignores a session that a suspension has ended.
func (c *Client) take(from *session, f findings) {
	c.update(func() {
		if from.ctx.Err() != nil {
			return
		}
		one := from.server
		if one.failure != nil {
			c.log.Info("Electrum server is back", "server", one.Addr)
		}
		if one.findings == nil {
			one.heardSince = time.Now()
			c.redialUnexcused(one)
		}
		one.findings, one.failure, one.excuse = &f, nil, excuse{}
		c.release(one)
	})
}

// redialUnexcused follows a sign that the network is up, and tries again those that may have failed only for lack of it.
func (c *Client) redialUnexcused(heard *server) {
	for _, one := range c.servers {
		if one != heard && one.Independent && one.session == nil && one.failure != nil && one.excuse.since.IsZero() {
			one.redial.Ring()
		}
	}
}

func (c *Client) ringSessions() {
	for _, one := range c.servers {
		if one.session != nil {
			one.session.news.Ring()
		}
	}
}
