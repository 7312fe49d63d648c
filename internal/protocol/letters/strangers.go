package letters

import (
	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/money/risk"
)

// The letters by which shards borrow from the limit on strangers.
type (
	// LeaseReport says what a shard holds and wants.
	LeaseReport risk.Report
	// LeaseGrant answers one that wants more.
	LeaseGrant risk.Grant
	// LeaseRecall asks for what a shard does not use.
	LeaseRecall risk.Recall
)

func (*LeaseReport) toControl() {}
func (*LeaseGrant) toShard()    {}
func (*LeaseRecall) toShard()   {}

func init() {
	codec.Register(codec.Messages{
		480: &LeaseReport{},
		481: &LeaseGrant{},
		482: &LeaseRecall{},
	})
}
