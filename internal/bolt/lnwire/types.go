package lnwire

import "fmt"

// Type is the number that starts a message.
type Type uint16

// The message types. Ours start at 41001 and are odd, so other nodes ignore them.
const (
	TypeWarning                 Type = 1
	TypeStfu                    Type = 2
	TypePeerStorage             Type = 7
	TypePeerStorageRetrieval    Type = 9
	TypeInit                    Type = 16
	TypeError                   Type = 17
	TypePing                    Type = 18
	TypePong                    Type = 19
	TypeOpenChannel             Type = 32
	TypeAcceptChannel           Type = 33
	TypeFundingCreated          Type = 34
	TypeFundingSigned           Type = 35
	TypeChannelReady            Type = 36
	TypeShutdown                Type = 38
	TypeClosingSigned           Type = 39
	TypeTxAddInput              Type = 66
	TypeTxAddOutput             Type = 67
	TypeTxRemoveInput           Type = 68
	TypeTxRemoveOutput          Type = 69
	TypeTxComplete              Type = 70
	TypeTxSignatures            Type = 71
	TypeTxInitRBF               Type = 72
	TypeTxAckRBF                Type = 73
	TypeTxAbort                 Type = 74
	TypeSpliceLocked            Type = 77
	TypeSpliceInit              Type = 80
	TypeSpliceAck               Type = 81
	TypeStartBatch              Type = 127
	TypeUpdateAddHTLC           Type = 128
	TypeUpdateFulfillHTLC       Type = 130
	TypeUpdateFailHTLC          Type = 131
	TypeCommitmentSigned        Type = 132
	TypeRevokeAndAck            Type = 133
	TypeUpdateFee               Type = 134
	TypeUpdateFailMalformedHTLC Type = 135
	TypeChannelReestablish      Type = 136
	TypeChannelAnnouncement     Type = 256
	TypeNodeAnnouncement        Type = 257
	TypeChannelUpdate           Type = 258
	TypeAnnouncementSignatures  Type = 259
	TypeQueryShortChannelIDs    Type = 261
	TypeReplyShortChannelIDsEnd Type = 262
	TypeQueryChannelRange       Type = 263
	TypeReplyChannelRange       Type = 264
	TypeGossipTimestampFilter   Type = 265
	TypeOnionMessage            Type = 513
	TypeLSPS                    Type = 37913
	TypeRedirect                Type = 41001
	TypeRelay                   Type = 41003
	TypeSpliceRequest           Type = 41005
	TypeSpliceCancel            Type = 41007
	TypeRollCall                Type = 41009
	TypeRollAnswer              Type = 41011
	TypeRollEnd                 Type = 41013
	TypeDraft                   Type = 41015
	TypeDraftAck                Type = 41017
	TypeAttemptStart            Type = 41019
	TypeAttemptQuiet            Type = 41021
	TypeAttemptSigned           Type = 41023
	TypeAttemptAbort            Type = 41025
	TypeAskSignatures           Type = 41027
	TypeCandidateSent           Type = 41029
	TypeCandidateDead           Type = 41031
	TypeUpdateAddShort          Type = 41032
	TypeAddresses               Type = 41035
	TypeSettlementNotice        Type = 41037
	TypePaidHTLCs               Type = 41051
	TypeAskCloseDetails         Type = 41055
	TypeCloseDetails            Type = 41057
	TypeStandingOrder           Type = 41621
	TypeStandingAnswer          Type = 41623
	TypePriceOffer              Type = 41625
	TypePriceAnswer             Type = 41627
	TypeInvoiceRequest          Type = 41629
	TypeInvoiceAnswer           Type = 41631
	TypeAskDraftScripts         Type = 41201
	TypeDraftScripts            Type = 41203
	TypeHeirs                   Type = 41061
	TypeChannelReset            Type = 41091
	TypeAskHeight               Type = 41071
	TypeHeight                  Type = 41073
	TypeOverload                Type = 41081
	TypeTrampolinePrice         Type = 41087
	TypeAdmissionRequest        Type = 41083
	TypeAdmissionReply          Type = 41085
	TypeArrivalOffer            Type = 41121
	TypeArrivalAnswer           Type = 41123
	TypeArrivalResult           Type = 41125
	TypeFeeEstimate             Type = 41053
	TypeHurry                   Type = 41101
	TypeAllowance               Type = 41111
	TypeAllowanceAck            Type = 41113
	TypePreimageNotice          Type = 41401
	TypeAskMessageRoutes        Type = 41701
	TypeMessageRoutes           Type = 41703
)

var kinds = map[Type]struct {
	name string
	make func() Message
}{
	TypeWarning:                 {"warning", func() Message { return new(Warning) }},
	TypeStfu:                    {"stfu", func() Message { return new(Stfu) }},
	TypePeerStorage:             {"peer_storage", func() Message { return new(PeerStorage) }},
	TypePeerStorageRetrieval:    {"peer_storage_retrieval", func() Message { return new(PeerStorageRetrieval) }},
	TypeInit:                    {"init", func() Message { return new(Init) }},
	TypeError:                   {"error", func() Message { return new(Error) }},
	TypePing:                    {"ping", func() Message { return new(Ping) }},
	TypePong:                    {"pong", func() Message { return new(Pong) }},
	TypeOpenChannel:             {"open_channel", func() Message { return new(OpenChannel) }},
	TypeAcceptChannel:           {"accept_channel", func() Message { return new(AcceptChannel) }},
	TypeFundingCreated:          {"funding_created", func() Message { return new(FundingCreated) }},
	TypeFundingSigned:           {"funding_signed", func() Message { return new(FundingSigned) }},
	TypeChannelReady:            {"channel_ready", func() Message { return new(ChannelReady) }},
	TypeShutdown:                {"shutdown", func() Message { return new(Shutdown) }},
	TypeClosingSigned:           {"closing_signed", func() Message { return new(ClosingSigned) }},
	TypeTxAddInput:              {"tx_add_input", func() Message { return new(TxAddInput) }},
	TypeTxAddOutput:             {"tx_add_output", func() Message { return new(TxAddOutput) }},
	TypeTxRemoveInput:           {"tx_remove_input", func() Message { return new(TxRemoveInput) }},
	TypeTxRemoveOutput:          {"tx_remove_output", func() Message { return new(TxRemoveOutput) }},
	TypeTxComplete:              {"tx_complete", func() Message { return new(TxComplete) }},
	TypeTxSignatures:            {"tx_signatures", func() Message { return new(TxSignatures) }},
	TypeTxInitRBF:               {"tx_init_rbf", func() Message { return new(TxInitRBF) }},
	TypeTxAckRBF:                {"tx_ack_rbf", func() Message { return new(TxAckRBF) }},
	TypeTxAbort:                 {"tx_abort", func() Message { return new(TxAbort) }},
	TypeSpliceLocked:            {"splice_locked", func() Message { return new(SpliceLocked) }},
	TypeSpliceInit:              {"splice_init", func() Message { return new(SpliceInit) }},
	TypeSpliceAck:               {"splice_ack", func() Message { return new(SpliceAck) }},
	TypeStartBatch:              {"start_batch", func() Message { return new(StartBatch) }},
	TypeUpdateAddHTLC:           {"update_add_htlc", func() Message { return new(UpdateAddHTLC) }},
	TypeUpdateFulfillHTLC:       {"update_fulfill_htlc", func() Message { return new(UpdateFulfillHTLC) }},
	TypeUpdateFailHTLC:          {"update_fail_htlc", func() Message { return new(UpdateFailHTLC) }},
	TypeCommitmentSigned:        {"commitment_signed", func() Message { return new(CommitmentSigned) }},
	TypeRevokeAndAck:            {"revoke_and_ack", func() Message { return new(RevokeAndAck) }},
	TypeUpdateFee:               {"update_fee", func() Message { return new(UpdateFee) }},
	TypeUpdateFailMalformedHTLC: {"update_fail_malformed_htlc", func() Message { return new(UpdateFailMalformedHTLC) }},
	TypeChannelReestablish:      {"channel_reestablish", func() Message { return new(ChannelReestablish) }},
	TypeChannelAnnouncement:     {"channel_announcement", func() Message { return new(ChannelAnnouncement) }},
	TypeNodeAnnouncement:        {"node_announcement", func() Message { return new(NodeAnnouncement) }},
	TypeChannelUpdate:           {"channel_update", func() Message { return new(ChannelUpdate) }},
	TypeAnnouncementSignatures:  {"announcement_signatures", func() Message { return new(AnnouncementSignatures) }},
	TypeQueryShortChannelIDs:    {"query_short_channel_ids", func() Message { return new(QueryShortChannelIDs) }},
	TypeReplyShortChannelIDsEnd: {"reply_short_channel_ids_end", func() Message { return new(ReplyShortChannelIDsEnd) }},
	TypeQueryChannelRange:       {"query_channel_range", func() Message { return new(QueryChannelRange) }},
	TypeReplyChannelRange:       {"reply_channel_range", func() Message { return new(ReplyChannelRange) }},
	TypeGossipTimestampFilter:   {"gossip_timestamp_filter", func() Message { return new(GossipTimestampFilter) }},
	TypeOnionMessage:            {"onion_message", func() Message { return new(OnionMessage) }},
	TypeAskMessageRoutes:        {"ask_message_routes", func() Message { return new(AskMessageRoutes) }},
	TypeMessageRoutes:           {"message_routes", func() Message { return new(MessageRoutes) }},
	TypeLSPS:                    {"lsps0_message", func() Message { return new(LSPS) }},
	TypeRedirect:                {"redirect", func() Message { return new(Redirect) }},
	TypeRelay:                   {"relay", func() Message { return new(Relay) }},
	TypeSpliceRequest:           {"splice_request", func() Message { return new(SpliceRequest) }},
	TypeSpliceCancel:            {"splice_cancel", func() Message { return new(SpliceCancel) }},
	TypeRollCall:                {"roll_call", func() Message { return new(RollCall) }},
	TypeRollAnswer:              {"roll_answer", func() Message { return new(RollAnswer) }},
	TypeRollEnd:                 {"roll_end", func() Message { return new(RollEnd) }},
	TypeDraft:                   {"draft", func() Message { return new(Draft) }},
	TypeDraftAck:                {"draft_ack", func() Message { return new(DraftAck) }},
	TypeAttemptStart:            {"attempt_start", func() Message { return new(AttemptStart) }},
	TypeAttemptQuiet:            {"attempt_quiet", func() Message { return new(AttemptQuiet) }},
	TypeAttemptSigned:           {"attempt_signed", func() Message { return new(AttemptSigned) }},
	TypeAttemptAbort:            {"attempt_abort", func() Message { return new(AttemptAbort) }},
	TypeAskSignatures:           {"ask_signatures", func() Message { return new(AskSignatures) }},
	TypeCandidateSent:           {"candidate_sent", func() Message { return new(CandidateSent) }},
	TypeCandidateDead:           {"candidate_dead", func() Message { return new(CandidateDead) }},
	TypeUpdateAddShort:          {"update_add_short", func() Message { return new(UpdateAddShort) }},
	TypeAskHeight:               {"ask_height", func() Message { return new(AskHeight) }},
	TypeHeight:                  {"height", func() Message { return new(Height) }},
	TypeOverload:                {"overload", func() Message { return new(Overload) }},
	TypeTrampolinePrice:         {"trampoline_price", func() Message { return new(TrampolinePrice) }},
	TypeAdmissionRequest:        {"admission_request", func() Message { return new(AdmissionRequest) }},
	TypeAdmissionReply:          {"admission_reply", func() Message { return new(AdmissionReply) }},
	TypeArrivalOffer:            {"arrival_offer", func() Message { return new(ArrivalOffer) }},
	TypeArrivalAnswer:           {"arrival_answer", func() Message { return new(ArrivalAnswer) }},
	TypeArrivalResult:           {"arrival_result", func() Message { return new(ArrivalResult) }},
	TypeStandingOrder:           {"standing_order", func() Message { return new(StandingOrder) }},
	TypeStandingAnswer:          {"standing_answer", func() Message { return new(StandingAnswer) }},
	TypePriceOffer:              {"price_offer", func() Message { return new(PriceOffer) }},
	TypePriceAnswer:             {"price_answer", func() Message { return new(PriceAnswer) }},
	TypeInvoiceRequest:          {"invoice_request", func() Message { return new(InvoiceRequest) }},
	TypeInvoiceAnswer:           {"invoice_answer", func() Message { return new(InvoiceAnswer) }},
	TypeAddresses:               {"addresses", func() Message { return new(Addresses) }},
	TypeHeirs:                   {"heirs", func() Message { return new(Heirs) }},
	TypeSettlementNotice:        {"settlement_notice", func() Message { return new(SettlementNotice) }},
	TypeAskCloseDetails:         {"ask_close_details", func() Message { return new(AskCloseDetails) }},
	TypeCloseDetails:            {"close_details", func() Message { return new(CloseDetails) }},
	TypeAskDraftScripts:         {"ask_draft_scripts", func() Message { return new(AskDraftScripts) }},
	TypeDraftScripts:            {"draft_scripts", func() Message { return new(DraftScripts) }},
	TypePaidHTLCs:               {"paid_htlcs", func() Message { return new(PaidHTLCs) }},
	TypeChannelReset:            {"channel_reset", func() Message { return new(ChannelReset) }},
	TypeFeeEstimate:             {"fee_estimate", func() Message { return new(FeeEstimate) }},
	TypeHurry:                   {"hurry", func() Message { return new(Hurry) }},
	TypeAllowance:               {"allowance", func() Message { return new(Allowance) }},
	TypePreimageNotice:          {"preimage_notice", func() Message { return new(PreimageNotice) }},
	TypeAllowanceAck:            {"allowance_ack", func() Message { return new(AllowanceAck) }},
}

// String returns the name that the specification uses.
func (t Type) String() string {
	if kind, ok := kinds[t]; ok {
		return kind.name
	}
	return fmt.Sprintf("message %d", uint16(t))
}

// Gossip reports whether t is one of BOLT 7's announcements or queries. announcement_signatures is neither.
func (t Type) Gossip() bool {
	return t >= TypeChannelAnnouncement && t <= TypeChannelUpdate || t >= TypeQueryShortChannelIDs && t <= TypeGossipTimestampFilter
}

// Each message's Type method implements Message.

func (*Warning) Type() Type                 { return TypeWarning }
func (*Stfu) Type() Type                    { return TypeStfu }
func (*Init) Type() Type                    { return TypeInit }
func (*Error) Type() Type                   { return TypeError }
func (*Ping) Type() Type                    { return TypePing }
func (*Pong) Type() Type                    { return TypePong }
func (*OpenChannel) Type() Type             { return TypeOpenChannel }
func (*AcceptChannel) Type() Type           { return TypeAcceptChannel }
func (*FundingCreated) Type() Type          { return TypeFundingCreated }
func (*FundingSigned) Type() Type           { return TypeFundingSigned }
func (*ChannelReady) Type() Type            { return TypeChannelReady }
func (*Shutdown) Type() Type                { return TypeShutdown }
func (*ClosingSigned) Type() Type           { return TypeClosingSigned }
func (*TxAddInput) Type() Type              { return TypeTxAddInput }
func (*TxAddOutput) Type() Type             { return TypeTxAddOutput }
func (*TxRemoveInput) Type() Type           { return TypeTxRemoveInput }
func (*TxRemoveOutput) Type() Type          { return TypeTxRemoveOutput }
func (*TxComplete) Type() Type              { return TypeTxComplete }
func (*TxSignatures) Type() Type            { return TypeTxSignatures }
func (*TxInitRBF) Type() Type               { return TypeTxInitRBF }
func (*TxAckRBF) Type() Type                { return TypeTxAckRBF }
func (*TxAbort) Type() Type                 { return TypeTxAbort }
func (*SpliceLocked) Type() Type            { return TypeSpliceLocked }
func (*SpliceInit) Type() Type              { return TypeSpliceInit }
func (*SpliceAck) Type() Type               { return TypeSpliceAck }
func (*StartBatch) Type() Type              { return TypeStartBatch }
func (*UpdateAddHTLC) Type() Type           { return TypeUpdateAddHTLC }
func (*UpdateFulfillHTLC) Type() Type       { return TypeUpdateFulfillHTLC }
func (*UpdateFailHTLC) Type() Type          { return TypeUpdateFailHTLC }
func (*CommitmentSigned) Type() Type        { return TypeCommitmentSigned }
func (*RevokeAndAck) Type() Type            { return TypeRevokeAndAck }
func (*UpdateFee) Type() Type               { return TypeUpdateFee }
func (*UpdateFailMalformedHTLC) Type() Type { return TypeUpdateFailMalformedHTLC }
func (*ChannelReestablish) Type() Type      { return TypeChannelReestablish }
func (*ChannelAnnouncement) Type() Type     { return TypeChannelAnnouncement }
func (*NodeAnnouncement) Type() Type        { return TypeNodeAnnouncement }
func (*ChannelUpdate) Type() Type           { return TypeChannelUpdate }
func (*AnnouncementSignatures) Type() Type  { return TypeAnnouncementSignatures }
func (*QueryShortChannelIDs) Type() Type    { return TypeQueryShortChannelIDs }
func (*ReplyShortChannelIDsEnd) Type() Type { return TypeReplyShortChannelIDsEnd }
func (*QueryChannelRange) Type() Type       { return TypeQueryChannelRange }
func (*ReplyChannelRange) Type() Type       { return TypeReplyChannelRange }
func (*GossipTimestampFilter) Type() Type   { return TypeGossipTimestampFilter }
func (*Redirect) Type() Type                { return TypeRedirect }
func (*Relay) Type() Type                   { return TypeRelay }
func (*SpliceRequest) Type() Type           { return TypeSpliceRequest }
func (*SpliceCancel) Type() Type            { return TypeSpliceCancel }
func (*RollCall) Type() Type                { return TypeRollCall }
func (*RollAnswer) Type() Type              { return TypeRollAnswer }
func (*RollEnd) Type() Type                 { return TypeRollEnd }
func (*Draft) Type() Type                   { return TypeDraft }
func (*DraftAck) Type() Type                { return TypeDraftAck }
func (*AttemptStart) Type() Type            { return TypeAttemptStart }
func (*AttemptQuiet) Type() Type            { return TypeAttemptQuiet }
func (*AttemptSigned) Type() Type           { return TypeAttemptSigned }
func (*AttemptAbort) Type() Type            { return TypeAttemptAbort }
func (*AskSignatures) Type() Type           { return TypeAskSignatures }
func (*CandidateSent) Type() Type           { return TypeCandidateSent }
func (*CandidateDead) Type() Type           { return TypeCandidateDead }
func (*UpdateAddShort) Type() Type          { return TypeUpdateAddShort }
func (*AskHeight) Type() Type               { return TypeAskHeight }
func (*Height) Type() Type                  { return TypeHeight }
func (*Overload) Type() Type                { return TypeOverload }
func (*AdmissionRequest) Type() Type        { return TypeAdmissionRequest }
func (*AdmissionReply) Type() Type          { return TypeAdmissionReply }
func (*ArrivalOffer) Type() Type            { return TypeArrivalOffer }
func (*ArrivalAnswer) Type() Type           { return TypeArrivalAnswer }
func (*ArrivalResult) Type() Type           { return TypeArrivalResult }
func (*StandingOrder) Type() Type           { return TypeStandingOrder }
func (*StandingAnswer) Type() Type          { return TypeStandingAnswer }
func (*PriceOffer) Type() Type              { return TypePriceOffer }
func (*PriceAnswer) Type() Type             { return TypePriceAnswer }
func (*InvoiceRequest) Type() Type          { return TypeInvoiceRequest }
func (*InvoiceAnswer) Type() Type           { return TypeInvoiceAnswer }
func (*Addresses) Type() Type               { return TypeAddresses }
func (*Heirs) Type() Type                   { return TypeHeirs }
func (*SettlementNotice) Type() Type        { return TypeSettlementNotice }
