package chain

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/url"
	"sync"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"
)

const (
	// inspectPolls is the number of polls between looks at each of several servers.
	inspectPolls = 4
	// inspectTimeout is shorter than hangingFor, so that a server is left before the node is blind.
	inspectTimeout = 4 * time.Second
)

var errWrongNetwork = errors.New("it is on another network")

// Server says how to reach a bitcoind or btcd.
type Server struct{ URL, User, Password string }

// server is a Server with what it last said.
type server struct {
	*RPC
	name string
	// info is nil while it does not answer.
	info *chainInfo
}

// chainInfo is the part of getblockchaininfo's answer that we read.
type chainInfo struct {
	Blocks, Headers      int32
	InitialBlockDownload bool
}

// servers passes calls to one of several servers, and leaves that one when another is better.
type servers struct {
	all []*server
	log *slog.Logger

	mu     sync.Mutex
	active *server
	// term ends with the use of the active server, and takes the calls that hang there with it.
	term    context.Context
	endTerm context.CancelFunc
}

func newServers(list []Server, log *slog.Logger) (*servers, error) {
	s := &servers{log: log}
	for _, one := range list {
		u, err := url.Parse(one.URL)
		if err != nil || u.Scheme != "http" && u.Scheme != "https" || u.Host == "" {
			// The text is left out, since a URL can hold a password.
			return nil, errors.New("chain url: must look like http://127.0.0.1:8332")
		}
		s.all = append(s.all, &server{RPC: NewRPC(one.URL, one.User, one.Password), name: u.Host})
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

func (s *servers) batch(ctx context.Context, calls ...*call) error {
	active, term := s.current()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(term, cancel)()
	return active.batch(ctx, calls...)
}

// Call is RPC.Call on the active server.
func (s *servers) Call(ctx context.Context, result any, method string, params ...any) error {
	c := newCall(result, method, params...)
	if err := s.batch(ctx, c); err != nil {
		return err
	}
	return c.err
}

// callAny is Call for an answer that proves itself. What the active server refuses, as it does a block
// that it has pruned, the others are asked for.
func (s *servers) callAny(ctx context.Context, result any, method string, params ...any) error {
	refusal := s.Call(ctx, result, method, params...)
	if !errors.As(refusal, new(*RPCError)) {
		return refusal
	}
	for _, other := range s.standby() {
		if other.Call(ctx, result, method, params...) == nil {
			return nil
		}
	}
	return refusal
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

// inspect asks one server where it is, and returns its height.
func (s *servers) inspect(ctx context.Context, one *server, genesis chainhash.Hash) (int32, error) {
	ctx, cancel := context.WithTimeout(ctx, inspectTimeout)
	defer cancel()
	info, err := one.describe(ctx, genesis)
	s.mu.Lock()
	defer s.mu.Unlock()
	one.info = info
	for _, other := range s.all {
		if other.beats(s.active) {
			s.log.Warn("changing to another chain server", "from", s.active.name, "to", other.name)
			s.use(other)
		}
	}
	if err != nil {
		return 0, err
	}
	return info.Blocks, nil
}

func (one *server) describe(ctx context.Context, genesis chainhash.Hash) (*chainInfo, error) {
	var info chainInfo
	var first chainhash.Hash
	calls := []*call{newCall(&info, "getblockchaininfo"), newCall(&first, "getblockhash", 0)}
	if err := one.batch(ctx, calls...); err != nil {
		return nil, err
	}
	if err := errors.Join(calls[0].err, calls[1].err); err != nil {
		return nil, err
	}
	if first != genesis {
		return nil, fmt.Errorf("%w, whose first block is %v", errWrongNetwork, first)
	}
	return &info, nil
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
