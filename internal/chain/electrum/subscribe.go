package electrum

import (
	"cmp"
	"errors"
	"maps"
	"slices"
)

// refreshWatched is refresh for the readers' own scripts, all in one batch. It leaves out those that would take a look-up.
func (s *session) refreshWatched() error {
	scripts := map[scriptHash]bool{}
	for _, q := range s.client.queries() {
		for script := range q.Filter.Scripts {
			scripts[hashScript([]byte(script))] = true
		}
		for at := range q.Filter.Outputs {
			if known := s.client.cache.output(at); known.Out != nil {
				scripts[hashScript(known.Out.PkScript)] = true
			}
		}
	}
	s.retried = s.announced() // A script that is refused now need not be asked for again at this tip.
	return s.refresh(slices.Collect(maps.Keys(scripts)))
}

// refresh reads the histories whose status has changed.
func (s *session) refresh(scripts []scriptHash) error {
	statuses, err := s.subscribe(scripts)
	if err != nil {
		return err
	}
	changed := slices.DeleteFunc(scripts, func(script scriptHash) bool {
		return s.refuses(script) || s.histories[script].status == statuses[script]
	})
	return s.readChanged(changed, statuses)
}

func (s *session) readChanged(changed []scriptHash, statuses map[scriptHash]status) error {
	atOnce := max(1, len(changed))
	if s.server.wary {
		atOnce = 1
	}
	for some := range slices.Chunk(changed, atOnce) {
		err := s.readHistories(some, statuses)
		// One history that a phone cannot hold must not end every session, and so hide all the others.
		if errors.Is(err, errOversized) && len(some) == 1 {
			s.server.overlong[some[0]] = true
		} else if errors.Is(err, errOversized) {
			s.server.wary = true
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (s *session) readHistories(scripts []scriptHash, statuses map[scriptHash]status) error {
	lists, refusals, err := s.askLists("get_history", scripts)
	if err != nil {
		return err
	}
	for script, entries := range lists {
		if refusal := refusals[script]; refusal != nil {
			s.giveUp(script, refusal)
		}
		old := s.histories[script]
		s.entries += len(*entries) - len(old.entries)
		blanked := len(*entries) == 0 && (statuses[script] != status{} || old.blanked || len(old.entries) > shortHistory)
		s.histories[script] = history{statuses[script], *entries, blanked}
	}
	if s.entries > maxEntries {
		return errOversized
	}
	return nil
}

// subscribe returns the latest status of each script.
func (s *session) subscribe(scripts []scriptHash) (map[scriptHash]status, error) {
	var requests []*request
	answers := map[scriptHash]*status{}
	s.noticeMu.Lock()
	for _, script := range scripts {
		if _, subscribed := s.statuses[script]; !subscribed {
			s.statuses[script], answers[script] = nil, new(status)
			requests = append(requests, newRequest(answers[script], subscribeScript, script))
		}
	}
	s.noticeMu.Unlock()
	if err := s.batch(requests...); err != nil {
		return nil, err
	}
	for _, r := range requests {
		if r.refusal != nil {
			s.giveUp(r.Params[0].(scriptHash), r.refusal)
		}
	}
	s.noticeMu.Lock()
	defer s.noticeMu.Unlock()
	statuses := make(map[scriptHash]status, len(scripts))
	for _, script := range scripts {
		s.statuses[script] = cmp.Or(s.statuses[script], answers[script])
		statuses[script] = *s.statuses[script]
	}
	return statuses, nil
}
