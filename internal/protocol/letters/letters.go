// Package letters holds what a node's control group and its shards say to each other by mail. Between
// shards only their switches speak, in letters of their own.
//
// A letter is stored until it is acknowledged, so its fields and its number in codec.Register are part of
// the stored format.
package letters

// ToShard is a letter from the control group.
//
//sumtype:decl
type ToShard interface{ toShard() }

func (*Propose) toShard()     {}
func (*Fund) toShard()        {}
func (*Abandon) toShard()     {}
func (*CoinSpent) toShard()   {}
func (*CloseFound) toShard()  {}
func (*RecallCoins) toShard() {}
func (*Granted) toShard()     {}
func (*Lapse) toShard()       {}
func (*Muster) toShard()      {}
func (*Forewarn) toShard()    {}
func (*Order) toShard()       {}

// ToControl is a letter from a shard.
//
//sumtype:decl
type ToControl interface{ toControl() }

func (*Opening) toControl()      {}
func (*Stalled) toControl()      {}
func (*NeedCoins) toControl()    {}
func (*ReleaseCoins) toControl() {}
func (*Earmark) toControl()      {}
func (*SpliceOut) toControl()    {}
func (*Lapse) toControl()        {}
func (*Publish) toControl()      {}
func (*Forget) toControl()       {}
func (*FindClose) toControl()    {}
func (*Waiting) toControl()      {}
func (*Mustered) toControl()     {}
func (*Report) toControl()       {}
