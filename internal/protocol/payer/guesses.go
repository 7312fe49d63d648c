package payer

import (
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/money/ledger"
)

// Each doubtful offer is for all that was due, or 1 msat, and every one may see the preimage. That shows only that the
// payee has the whole payment. So together they count for what the known parts have not delivered.

func (pt *part) isGuess() bool { return pt.Number < firstPartNumber }

// expectedCost is what leaves if every part is paid.
func (s *partSet) expectedCost() ln.Msat {
	var known, guessed ln.Msat
	for _, pt := range s.Parts {
		if pt.isGuess() {
			guessed += pt.Sent
		} else {
			known += pt.Sent
		}
	}
	due, _ := s.left()
	return max(s.Deliver, known+min(guessed, max(0, due)))
}

// reviseGuesses comes before a payment is booked. The channels have taken the guesses off their balances, and
// their close rows make up for that, so the difference is such a row too.
func (py *Payer) reviseGuesses(p *payment) {
	var guesses []*part
	var guessed ln.Msat
	for _, pt := range p.Parts {
		if pt.isGuess() && pt.State == paid {
			guesses, guessed, pt.Sent = append(guesses, pt), guessed+pt.Sent, 0
		}
	}
	if len(guesses) == 0 {
		return
	}
	rest := p.undelivered()
	if rest > 0 { // The lost parts are taken to have cost what the known ones would have.
		rest = max(rest, p.Booked-p.spent())
	}
	if guesses[0].Sent = rest; rest != guessed {
		py.cfg.Feed.Post(ledger.Guessed(py.cfg.Feed.Date(py.env.Now()), py.rowChannel(p), p.To.Hash, guessed-rest))
		py.save(p)
	}
}
