package core

import "go.etcd.io/raft/v3/raftpb"

// Sidelines returns the machine that has no say from this entry on, or Nobody, given who had none before it.
// It is for those who judge a log from outside.
func (e entry) Sidelines(before int) (int, error) {
	if e.Membership == nil {
		return before, nil
	}
	membership, err := membershipIn(&raftpb.Entry{Data: e.Membership})
	return membership.Sidelined(), err
}
