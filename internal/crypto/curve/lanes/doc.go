// Package lanes computes sums of multiples of secp256k1 points, eight at a time with AVX-512 IFMA or
// four with AVX2. It is empty on processors other than amd64.
//
// Branches and addresses depend only on the shape of each sum, on its input points and on a scalar that is
// marked as public. They never depend on another scalar or on a result.
package lanes

//go:generate go run -C gen . -part ifma -out ../ifma_amd64.s
//go:generate go run -C gen . -part avx2 -out ../avx2_amd64.s
//go:generate go run -C gen . -part common -out ../common_amd64.s
