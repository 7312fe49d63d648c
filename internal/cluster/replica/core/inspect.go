package core

// Sidelines returns the machine that has no say from this entry on, or Nobody, given who had none before it.
// It is for those who judge a log from outside.
func (e entry) Sidelines(before int) (int, error) {
	if !e.changesMembership() {
		return before, nil
	}
	membership, err := e.membership()
	return membership.Sidelined(), err
}
