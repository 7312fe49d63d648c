package postgres

import (
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
)

// primary finds the server to use among the URL's hosts. Trying them in order would wait for each silent one, and would take a
// former primary that has started again, which can commit nothing.
type primary struct {
	hosts *pgx.ConnConfig
	// choosing lets new connections share one search.
	choosing turn

	mu     sync.Mutex
	chosen *pgx.ConnConfig
	// term ends when the chosen server has failed, and with it all that waits for that server.
	term    context.Context
	endTerm context.CancelFunc
}

// turn is a mutex whose wait heeds a context.
type turn chan struct{}

func newTurn() turn { return make(turn, 1) }

func (t turn) take(ctx context.Context) error {
	select {
	case t <- struct{}{}:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (t turn) leave() { <-t }

func newPrimary(hosts *pgx.ConnConfig) *primary {
	p := &primary{hosts: hosts, choosing: newTurn()}
	p.term, p.endTerm = context.WithCancel(context.Background())
	return p
}

// depose has the next connection search anew.
func (p *primary) depose() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.endTerm()
	p.chosen = nil
	p.term, p.endTerm = context.WithCancel(context.Background())
}

// within returns a context that also ends with the term.
func (p *primary) within(ctx context.Context) (_ context.Context, release func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	ctx, cancel := context.WithCancel(ctx)
	stop := context.AfterFunc(p.term, cancel)
	return ctx, func() {
		stop()
		cancel()
	}
}

// find returns the settings for one address. It keeps to the last, while that takes writes.
func (p *primary) find(ctx context.Context) (*pgx.ConnConfig, error) {
	ctx, release := p.within(ctx)
	defer release()
	if err := p.choosing.take(ctx); err != nil {
		return nil, err
	}
	defer p.choosing.leave()
	p.mu.Lock()
	chosen := p.chosen
	p.mu.Unlock()
	if chosen != nil {
		if _, err := timelineAt(ctx, chosen); err == nil {
			return chosen.Copy(), nil
		}
	}
	chosen, err := p.search(ctx)
	if err != nil {
		return nil, err
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.chosen = chosen
	return chosen.Copy(), nil
}

func (p *primary) connect(ctx context.Context) (*pgx.Conn, error) {
	server, err := p.find(ctx)
	if err != nil {
		return nil, err
	}
	return pgx.ConnectConfig(ctx, server)
}

// search asks all addresses at once. Of those that take writes, it picks the one that was promoted last, and then the first in the URL.
func (p *primary) search(ctx context.Context) (*pgx.ConnConfig, error) {
	var (
		asking       sync.WaitGroup
		mu           sync.Mutex
		best         *pgx.ConnConfig
		bestTimeline string
		bestPlace    int
		failures     []error
	)
	note := func(place int, server *pgx.ConnConfig, timeline string, err error) {
		mu.Lock()
		defer mu.Unlock()
		if err != nil {
			failures = append(failures, err)
		} else if timeline > bestTimeline || timeline == bestTimeline && place < bestPlace {
			best, bestTimeline, bestPlace = server, timeline, place
		}
	}
	for place, host := range eachHost(p.hosts) {
		asking.Go(func() {
			servers, err := eachAddress(ctx, host)
			if err != nil {
				note(place, nil, "", err)
			}
			for _, server := range servers {
				asking.Go(func() {
					timeline, err := timelineAt(ctx, server)
					note(place, server, timeline, err)
				})
			}
		})
	}
	if asking.Wait(); best == nil || ctx.Err() != nil {
		return nil, errors.Join(append(failures, ctx.Err())...)
	}
	return best, nil
}

// eachHost splits the settings by host and port. Each part keeps that host's ways of using TLS, in their order.
func eachHost(all *pgx.ConnConfig) (hosts []*pgx.ConnConfig) {
	first := &pgconn.FallbackConfig{Host: all.Host, Port: all.Port, TLSConfig: all.TLSConfig}
	for _, way := range append([]*pgconn.FallbackConfig{first}, all.Fallbacks...) {
		if i := slices.IndexFunc(hosts, func(c *pgx.ConnConfig) bool { return c.Host == way.Host && c.Port == way.Port }); i >= 0 {
			hosts[i].Fallbacks = append(hosts[i].Fallbacks, way)
			continue
		}
		host := all.Copy()
		host.Host, host.Port, host.TLSConfig, host.Fallbacks = way.Host, way.Port, way.TLSConfig, nil
		hosts = append(hosts, host)
	}
	return hosts
}

// eachAddress splits a host's settings, since one name can stand for several servers.
func eachAddress(ctx context.Context, host *pgx.ConnConfig) (servers []*pgx.ConnConfig, _ error) {
	if network, _ := pgconn.NetworkAddress(host.Host, host.Port); network == "unix" {
		return []*pgx.ConnConfig{host}, nil
	}
	ctx, cancel := context.WithTimeout(ctx, connectWithin)
	defer cancel()
	addresses, err := host.LookupFunc(ctx, host.Host)
	for _, address := range addresses {
		server := host.Copy()
		server.LookupFunc = func(context.Context, string) ([]string, error) { return []string{address}, nil }
		servers = append(servers, server)
	}
	return servers, err
}

// presentTimeline has eight hex digits, and rises with each promotion.
const presentTimeline = `left(pg_walfile_name(pg_current_wal_lsn()), 8)`

// timelineAt fails unless the server takes writes.
func timelineAt(ctx context.Context, server *pgx.ConnConfig) (timeline string, _ error) {
	conn, err := pgx.ConnectConfig(ctx, server)
	if err != nil {
		return "", err
	}
	ctx, cancel := context.WithTimeout(ctx, connectWithin)
	defer cancel()
	defer conn.Close(ctx)
	err = conn.QueryRow(ctx, `select `+presentTimeline).Scan(&timeline)
	return timeline, err
}
