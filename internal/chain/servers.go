package chain

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/url"
	"sync"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"

	"harborlane.example/spliced/internal/sys/bell"
)

const (
	// inspectPolls is the number of polls between looks at each of several servers.
	inspectPolls = 4
	// inspectTimeout is shorter than hangingFor, so that a server is left before the node is blind.
	inspectTimeout = 4 * time.Second
	// disgraceFor is how long a server that has failed the node is not changed to for the same reason.
	disgraceFor = time.Minute
)

var (
	errWrongNetwork = errors.New("it is on another network")
	errRefusedTip   = errors.New("its best block is still one that was refused")
)

// Server says how to reach a bitcoind or btcd.
type Server struct{ URL, User, Password, CookieFile string }

// server is a Server with what it last said.
type server struct {
	*RPC
	name string
	// info is nil while it does not answer.
	info *chainInfo
	// failed is when it last failed a call that the node needed, which inspection may not show.
	failed time.Time
	// returned is when it last began to answer inspections.
	returned time.Time
	// refused is the last of its tips that failed our checks.
	refused chainhash.Hash
	// wanted has it inspected out of turn.
	wanted bell.Bell
	// inspected is when the last inspection began that has shown how it is, and missed the last that has failed.
	inspected, missed time.Time
	// copies has the transactions that it is to be given while it stands by.
	copies chan *outgoing
}

// chainInfo is the part of getblockchaininfo's answer that we read.
type chainInfo struct {
	Blocks, Headers      int32
	InitialBlockDownload bool
	BestBlockHash        chainhash.Hash
	// Challenge is left out by btcd, and by bitcoind before 29.
	Challenge Hex `json:"signet_challenge"`
}

// servers passes calls to one of several servers, and leaves that one when another is better.
type servers struct {
	all []*server
	log *slog.Logger
	// patience is how long a call may hang while another server could take it.
	patience time.Duration

	mu     sync.Mutex
	active *server
	// term ends with the use of the active server, and takes the calls that hang there with it.
	term    context.Context
	endTerm context.CancelFunc
	// online is when an inspection first succeeded since the start, or the last suspension.
	online time.Time
}

func newServers(list []Server, log *slog.Logger) (*servers, error) {
	s := &servers{log: log, patience: inspectTimeout}
	for _, one := range list {
		u, err := url.Parse(one.URL)
		if err != nil || u.Scheme != "http" && u.Scheme != "https" || u.Host == "" {
			// The text is left out, since a URL can hold a password.
			return nil, errors.New("chain url: must look like http://127.0.0.1:8332")
		}
		rpc := NewRPC(one.URL, one.User, one.Password)
		rpc.cookieFile = one.CookieFile
		s.all = append(s.all, &server{RPC: rpc, name: u.Host, wanted: bell.New(), copies: make(chan *outgoing, maxCopies)})
	}
	return s, nil
}

func (s *servers) use(next *server) {
	if s.endTerm != nil {
		s.endTerm()
	}
	s.active = next
	s.term, s.endTerm = context.WithCancel(context.Background())
}

func (s *servers) current() (*server, context.Context) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.active, s.term
}

// renew drops every connection, and the calls on them. After a sleep they may be dead with no sign of it.
func (s *servers) renew() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.Close()
	s.use(s.active)
}

func (s *servers) batch(ctx context.Context, calls ...*call) error {
	return s.run(ctx, exchange{calls: calls})
}

func (s *servers) run(ctx context.Context, x exchange) error {
	active, term := s.current()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(term, cancel)()
	return active.run(ctx, x)
}

// download is run for what the node cannot do without. It leaves a server that hangs on it for one that has the given height.
func (s *servers) download(ctx context.Context, x exchange, height int32) error {
	active, _ := s.current()
	hung := time.AfterFunc(s.patience, func() { s.leave(active, height) })
	defer hung.Stop()
	heard := x.heard
	x.heard = func() {
		hung.Reset(s.patience)
		heard()
	}
	return s.run(ctx, x)
}

// leave changes from a server that has failed to one that has the given height, and has not lately failed too.
func (s *servers) leave(failed *server, height int32) {
	s.mu.Lock()
	defer s.mu.Unlock()
	failed.failed = time.Now()
	for _, other := range s.all {
		if s.active == failed && other.info != nil && other.info.Blocks >= height && time.Since(other.failed) > disgraceFor {
			s.change(other)
		}
	}
	if s.active == failed { // Another may have come back.
		s.inspectAll()
	}
}

// returnedSince reports whether a server has come back since a call began, whose failure then says nothing about it.
func (s *servers) returnedSince(one *server, began time.Time) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return one.returned.After(began)
}

// inspectAll is for when what the servers last said is unknown or old: at a start, after a suspension, and at a failure.
func (s *servers) inspectAll() {
	for _, one := range s.all {
		one.wanted.Ring()
	}
}

// noteInspection takes a failure for the server's own only if the network was up, as another's answer shows, and it then
// hangs or fails twice. A phone's radio may be waking.
func (s *servers) noteInspection(one *server, began, awake time.Time, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	online, hung := s.online.After(awake), errors.Is(err, context.DeadlineExceeded)
	switch {
	case err == nil:
		one.inspected = began
		if !online && began.After(awake) {
			s.online = time.Now()
			for _, other := range s.all {
				if other.missed.After(awake) && other.info == nil {
					other.wanted.Ring()
				}
			}
		}
	case !online:
	case one.missed.After(s.online) || hung && began.Add(time.Second).After(s.online):
		one.inspected = began
	default:
		one.wanted.Ring()
	}
	if err != nil {
		one.missed = began
	}
}

// uninspected returns one of several servers that has neither answered nor failed since a time, or nil.
func (s *servers) uninspected(since time.Time) *server {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, one := range s.all {
		if len(s.all) > 1 && !one.inspected.After(since) {
			return one
		}
	}
	return nil
}

// refuse has a server count as absent while it has that tip. It does nothing if another has taken over, whose answers may be the ones that failed.
func (s *servers) refuse(one *server, tip chainhash.Hash) (refused bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.active == one {
		one.refused, one.info = tip, nil
	}
	return s.active == one
}

// change needs mu.
func (s *servers) change(to *server) {
	s.log.Warn("changing to another chain server", "from", s.active.name, "to", to.name)
	s.use(to)
}

// Call is RPC.Call on the active server.
func (s *servers) Call(ctx context.Context, result any, method string, params ...any) error {
	return callAt(ctx, s, result, method, params...)
}

func (s *servers) standby() (answering []*server) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, other := range s.all {
		if other != s.active && other.info != nil {
			answering = append(answering, other)
		}
	}
	return answering
}

// trails reports whether a server is too far behind the active one to know what it does.
func (s *servers) trails(one *server) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.active.beats(one)
}

// inspect asks one server where it is, and returns its height.
func (s *servers) inspect(ctx context.Context, one *server, genesis chainhash.Hash, challenge []byte) (int32, error) {
	ctx, cancel := context.WithTimeout(ctx, inspectTimeout)
	defer cancel()
	info, err := one.describe(ctx, genesis, challenge)
	s.mu.Lock()
	defer s.mu.Unlock()
	if err == nil && one.refused != (chainhash.Hash{}) && info.BestBlockHash == one.refused {
		info, err = nil, errRefusedTip
	}
	if one.info == nil && info != nil {
		one.returned = time.Now()
	}
	one.info = info
	for _, other := range s.all {
		if other.beats(s.active) {
			s.change(other)
		}
	}
	if err != nil {
		return 0, err
	}
	return info.Blocks, nil
}

func (one *server) describe(ctx context.Context, genesis chainhash.Hash, challenge []byte) (*chainInfo, error) {
	var info chainInfo
	var first chainhash.Hash
	calls := []*call{newCall(&info, "getblockchaininfo"), newCall(&first, "getblockhash", 0)}
	if err := one.batch(ctx, calls...); err != nil {
		return nil, err
	}
	if err := cmp.Or(calls[1].err, checkNetwork(first, genesis)); err != nil {
		return nil, err
	}
	if info.Challenge != nil && !bytes.Equal(info.Challenge, challenge) {
		return nil, fmt.Errorf("%w, a signet with another challenge", errWrongNetwork)
	}
	if calls[0].err != nil { // as it is for btcd's limited user
		calls = []*call{newCall(&info.Blocks, "getblockcount"), newCall(&info.BestBlockHash, "getbestblockhash")}
		if err := cmp.Or(one.batch(ctx, calls...), firstRefusal(calls)); err != nil {
			return nil, err
		}
	}
	return &info, nil
}

func checkNetwork(first, genesis chainhash.Hash) error {
	if first != genesis {
		return fmt.Errorf("%w, whose first block is %v", errWrongNetwork, first)
	}
	return nil
}

// beats reports whether a server is enough better than another to be worth a change.
func (one *server) beats(other *server) bool {
	switch a, b := one.info, other.info; {
	case a == nil || b == nil:
		return a != nil
	case a.Blocks == b.Blocks:
		return b.InitialBlockDownload && !a.InitialBlockDownload
	default:
		return a.Blocks-maxLag > b.Blocks
	}
}

// Close drops idle connections.
func (s *servers) Close() {
	for _, one := range s.all {
		one.Close()
	}
}
