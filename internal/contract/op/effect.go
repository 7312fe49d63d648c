package op

// Request is what a group can be asked. A node sends nothing else, so a new request must declare its Effect.
type Request interface{ Effect() Effect }

// Effect is the most that a request can do. Whatever holds back, refuses or lets through a kind of request goes by it.
type Effect uint8

// The effects, from the least to the greatest.
const (
	// Reads answers from what is stored, so a group may answer it from an old block.
	Reads Effect = iota + 1
	// Looks changes nothing either, but its answer rests on the chain's newest block.
	Looks
	// Tends is what a node does without serving anybody: as it starts, is watched, rehearses a recovery, and stops.
	Tends
	// Frees only deletes history.
	Frees
	// Changes stores something, and moves no money.
	Changes
	// Ends decides an invoice or closes a channel. A node on a stale disk may need that to save its money.
	Ends
	// Spends begins, raises or calls off a movement of money, in or out. A lost state may have done the same.
	Spends
)

// EffectOf is for a call as a group gets it. What is no Request, as the cluster's own calls are not, Changes.
func EffectOf(request any) Effect {
	if r, ok := request.(Request); ok {
		return r.Effect()
	}
	return Changes
}

// Serves reports whether a request with this effect makes every other copy of the node's directory stale.
func (e Effect) Serves() bool { return e > Tends }

func (s *Scoped) Effect() Effect { return EffectOf(s.Request) }

func (r *GetBooks) Effect() Effect {
	if r.AsStored {
		return Reads
	}
	return Looks
}

func (*CheckToken) Effect() Effect      { return Reads }
func (*FindKey) Effect() Effect         { return Reads }
func (*GetDuty) Effect() Effect         { return Reads }
func (*GetEventSpan) Effect() Effect    { return Reads }
func (*GetHistoryID) Effect() Effect    { return Reads }
func (*GetInvoice) Effect() Effect      { return Reads }
func (*GetKeyUse) Effect() Effect       { return Reads }
func (*GetPayment) Effect() Effect      { return Reads }
func (*GetReceiving) Effect() Effect    { return Reads }
func (*GetToken) Effect() Effect        { return Reads }
func (*GetTotals) Effect() Effect       { return Reads }
func (*GetWallet) Effect() Effect       { return Reads }
func (*GetWebhooks) Effect() Effect     { return Reads }
func (*ListAuditLog) Effect() Effect    { return Reads }
func (*ListChannels) Effect() Effect    { return Reads }
func (*ListOffers) Effect() Effect      { return Reads }
func (*ListOutflows) Effect() Effect    { return Reads }
func (*ListPeers) Effect() Effect       { return Reads }
func (*ListRows) Effect() Effect        { return Reads }
func (*ListSettlements) Effect() Effect { return Reads }
func (*ListSplices) Effect() Effect     { return Reads }
func (*ListTokens) Effect() Effect      { return Reads }
func (*ListWalletTxs) Effect() Effect   { return Reads }
func (*ListWithdrawals) Effect() Effect { return Reads }
func (*ReadEvents) Effect() Effect      { return Reads }
func (*ReadTimeline) Effect() Effect    { return Reads }

func (*GetCapital) Effect() Effect      { return Looks }
func (*GetCensus) Effect() Effect       { return Looks }
func (*GetLoad) Effect() Effect         { return Looks }
func (*GetRecovery) Effect() Effect     { return Looks }
func (*GetRelay) Effect() Effect        { return Looks }
func (*GetStake) Effect() Effect        { return Looks }
func (*GetTransit) Effect() Effect      { return Looks }
func (*ListHTLCs) Effect() Effect       { return Looks }
func (*Mark) Effect() Effect            { return Looks }
func (*PriceSplice) Effect() Effect     { return Looks }
func (*QuotePay) Effect() Effect        { return Looks }
func (*QuoteSplice) Effect() Effect     { return Looks }
func (*ReadCommitments) Effect() Effect { return Looks }

func (*AdvanceWebhook) Effect() Effect { return Tends }
func (*EndHolds) Effect() Effect       { return Tends }
func (*EndOutflows) Effect() Effect    { return Tends }
func (*LogTransit) Effect() Effect     { return Tends }
func (*PostMessage) Effect() Effect    { return Tends }
func (*RecordCalls) Effect() Effect    { return Tends }
func (*Recover) Effect() Effect        { return Tends }
func (*ReviewWebhooks) Effect() Effect { return Tends }
func (*SetForeground) Effect() Effect  { return Tends }

func (*Prune) Effect() Effect         { return Frees }
func (*PruneAuditLog) Effect() Effect { return Frees }

func (*AnswerOffer) Effect() Effect        { return Changes }
func (*BeginCall) Effect() Effect          { return Changes }
func (*BindKey) Effect() Effect            { return Changes }
func (*Connect) Effect() Effect            { return Changes }
func (*CreateOffer) Effect() Effect        { return Changes }
func (*CreateToken) Effect() Effect        { return Changes }
func (*CreateWebhook) Effect() Effect      { return Changes }
func (*DeleteWebhook) Effect() Effect      { return Changes }
func (*Disconnect) Effect() Effect         { return Changes }
func (*NewAddress) Effect() Effect         { return Changes }
func (*PlaceStandingOrder) Effect() Effect { return Changes }
func (*RequestInvoice) Effect() Effect     { return Changes }
func (*RevokeToken) Effect() Effect        { return Changes }
func (*RotateToken) Effect() Effect        { return Changes }
func (*SetPolicy) Effect() Effect          { return Changes }
func (*SetReceiving) Effect() Effect       { return Changes }
func (*WithdrawOffer) Effect() Effect      { return Changes }

func (*CancelInvoice) Effect() Effect { return Ends }
func (*Close) Effect() Effect         { return Ends }
func (*SettleInvoice) Effect() Effect { return Ends }

func (*AddInvoice) Effect() Effect     { return Spends }
func (*BumpSettlement) Effect() Effect { return Spends }
func (*BumpSplice) Effect() Effect     { return Spends }
func (*BumpTx) Effect() Effect         { return Spends }
func (*CancelSplice) Effect() Effect   { return Spends }
func (*Keyed) Effect() Effect          { return Spends }
func (*Open) Effect() Effect           { return Spends }
func (*OrderChannel) Effect() Effect   { return Spends }
func (*Pay) Effect() Effect            { return Spends }
func (*RequestSplice) Effect() Effect  { return Spends }
func (*Settle) Effect() Effect         { return Spends }
func (*Withdraw) Effect() Effect       { return Spends }
