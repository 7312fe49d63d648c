// Package base holds what the parts of a channel share: the view of the node, the connection to the peer, a funding
// output, and the coins that the wallet has lent. It lets them work without importing channel.
package base
