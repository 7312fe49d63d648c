package feebump

import "harborlane.example/spliced/internal/base/ln"

// Due is how much of an amount's ClaimBudget its deadline calls for: all of it for the deadline's block, and half as
// much for each block before.
func Due(amount ln.Sat, deadline, height int32) ln.Sat {
	return ClaimBudget(amount) >> max(0, int64(deadline)-int64(height)-1)
}

// ClaimRate is the next feerate for a claim that a block has passed over at the last. It doubles toward the rate that is Due.
// A racing claim also stays ahead of the market, or one that rises in every block would outrun it.
func ClaimRate(last, market, due ln.FeeRate, racing bool) ln.FeeRate {
	if racing {
		market = market * 5 / 4
	}
	return max(last, market, min(2*last, due))
}

// maxOverMarket bounds a settlement's automatic bumps. What does not confirm at that rate is not short of a fee.
// A block that had room for it shows at most that its miner has a floor, so for roomDeadlines that raises it only to maxOverRoom.
const maxOverMarket, maxOverRoom, roomDeadlines = 4, 2, 4

// SettlementRate is the next feerate for a settlement that has waited some blocks of its deadline. It follows the market and,
// from half way to the deadline, adds half with each block. least is the smallest raise that is worth a bump, and full describes the last block.
func SettlementRate(last, least, market ln.FeeRate, waited, deadline int32, full bool) ln.FeeRate {
	if 2*waited < deadline {
		return market
	}
	most := maxOverRoom * market
	if full || waited >= roomDeadlines*deadline {
		most = maxOverMarket * market
	}
	return max(market, min(max(last*3/2, least), most))
}

// sleepersSteps is how often the Due of a sleeper halves over a whole window: once a day, in the two weeks that a phone has to punish.
const sleepersSteps = 14

// SleepersDue is Due for a node that may run only now and then, and so miss the last blocks. Its steps are spread over the whole
// window, from the height at which that opened, and the last is one step before the deadline.
func SleepersDue(amount ln.Sat, opened, deadline, height int32) ln.Sat {
	step := max(1, (deadline-opened)/sleepersSteps)
	return Due(amount, (deadline-height)/step, 0)
}
