// Package lanes computes sums of multiples of secp256k1 points, eight at a time, with AVX-512 IFMA.
// It is empty on processors other than amd64.
//
// Branches and addresses depend only on the shape of each sum and on whether its input points are
// valid, never on a scalar or a result.
package lanes

//go:generate go run -C gen . -out ../kernels_amd64.s
