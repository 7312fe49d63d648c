package electrum

import (
	"cmp"
	"errors"
	"slices"
)

// refresh reads the histories whose status has changed.
func (s *session) refresh(scripts []scriptHash) error {
	statuses, err := s.subscribe(scripts)
	if err != nil {
		return err
	}
	changed := slices.DeleteFunc(scripts, func(script scriptHash) bool {
		return s.lacksHistory(script) || s.histories[script].status == statuses[script]
	})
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
	lists, err := s.readLists("get_history", scripts)
	if err != nil {
		return err
	}
	for script, entries := range lists {
		if *entries == nil {
			s.giveUp(script)
		}
		s.entries += len(*entries) - len(s.histories[script].entries)
		s.histories[script] = history{statuses[script], *entries}
	}
	if s.entries > maxEntries {
		return errOversized
	}
	return nil
}

func (s *session) lacksHistory(script scriptHash) bool {
	return s.unlisted[script] || s.server.overlong[script]
}

func (s *session) giveUp(script scriptHash) {
	s.unlisted[script] = true
	s.client.log.Warn("Electrum server finds a script's history too long to give", "server", s.server.Addr, "script_hash", script)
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
		if tooLong(r.refusal) {
			s.giveUp(r.Params[0].(scriptHash))
		} else if r.refusal != nil {
			return nil, r.refusal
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
