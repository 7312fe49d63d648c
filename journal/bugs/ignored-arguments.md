# report-5, provider-7: calls that ignored an argument, or blamed the wrong one

**A routing peer moved**, and `ConnectPeer` accepted its new address and went on dialling the one in the settings. The call is now a `conflict`, as is `DisconnectPeer`. The hub also tries the addresses in the peer's
`node_announcement`, last. The peer chooses those, so only public IP addresses count, and no names.

Reading each request's fields against its handler found two more: the feerate of a splice in the mode `join`, and `SetForeground(false)` on a hub. Both are now `invalid`.
A feerate with no mode is still unused if the splice joins a settlement. The caller cannot know beforehand that it will, and the API says what the field is for.

**A shop's token was refused for `amount_msat`** when it asked for `buy_channel`. The daily limit was checked before the rule on the admin's fields, and named whichever field came first. `swap_in` and the feerate of an opening
were likewise blamed on a limit. `api/adminonly.go` now has all those fields. It is asked first, and its refusal names the field.

**Tests.** `TestNoCallChangesWhereANamedPeerIsDialled`, `TestAPeerThatHasMovedIsFoundAtItsAnnouncedAddress`, `TestARefusalNamesTheFieldThatIsAtFault`.
