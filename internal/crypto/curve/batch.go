package curve

import (
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"io"
	"runtime/debug"
	"slices"
	"sync"
)

// kind says what a job computes. The numbers are shared with libsecp.h.
type kind uint8

const (
	kindPublic   kind = iota // p = xG, x secret
	kindTweakAdd             // p = p + xG
	kindCombine              // p = xp + yq
	kindMulAdd               // p = xp + yG, y secret
	kindMul                  // p = xp, x secret
	kindSign                 // sig = signature of hash y by secret x
	kindVerify               // whether sig signs hash y for p
	kindValid                // whether p is on the curve
	kinds
)

// job is one operation and, once run, its result. It holds only bytes, so C reads it in place.
type job struct {
	kind kind
	ok   bool
	// recurs says that a point is worth a table: the p of kindMulAdd, or the q of kindVerify, whose key p is q + xG.
	recurs bool
	p, q   Point
	x, y   Scalar
	sig    Signature
	// nonce is for a signature. If it is zero or otherwise unusable, RFC 6979's takes its place.
	nonce Scalar
}

// A backend does the arithmetic. It must be safe for concurrent use.
type backend interface {
	name() string
	// run sets ok on each job, and the job's result where ok is true.
	run(jobs []job)
}

// queue holds jobs and, at the same index, the pointer that each result goes to.
type queue struct {
	jobs []job
	outs []any
}

// Queues are borrowed only while they hold work, so an idle Batch keeps no memory.
var queues = sync.Pool{New: func() any { return new(queue) }}

// Batch collects operations so that the back end can run them together. It is not safe for
// concurrent use.
//
// Operations copy their inputs, and their outputs are valid after Wait. One that fails, through a
// bad point, a bad scalar or a result at infinity, gives the zero value.
type Batch struct{ *batchState }

type batchState struct {
	engine  backend
	entropy io.Reader
	queue   *queue
	pauser  func()  // may be nil
	running *worker // the coroutine that has control; nil outside Each
	waits   uint32
	runs    uint64 // how many queues have been run
	// failure is the back end's last panic.
	failure *TaskPanic
}

// NewBatch returns an empty batch.
func NewBatch() *Batch { return NewBatchFrom(rand.Reader) }

// NewBatchFrom returns an empty batch whose signatures draw on entropy, for runs that must replay.
func NewBatchFrom(entropy io.Reader) *Batch {
	return &Batch{&batchState{engine: engine, entropy: entropy}}
}

// passSize is how many jobs the back end is given at once, which bounds its working memory. A longer pass would gain nothing.
const passSize = 128

// PauseWith has pause called between the pieces of long work: before each task of Each goes on, and before each pass of
// the back end. Control stays with the caller's goroutine all that time, so this is its chance to let others have the thread. It may be nil.
func (b *Batch) PauseWith(pause func()) { b.pauser = pause }

func (b *batchState) pause() {
	if b.pauser != nil {
		b.pauser()
	}
}

// Join makes b another name for other, until the next call. b may be the zero Batch, and must hold no work.
func (b *Batch) Join(other *Batch) { b.batchState = other.batchState }

func (b *Batch) add(j job, out any) {
	if b.queue == nil {
		b.queue = queues.Get().(*queue)
	}
	b.queue.jobs = append(b.queue.jobs, j)
	b.queue.outs = append(b.queue.outs, out)
}

// Public queues secret·G.
func (b *Batch) Public(secret Scalar, out *Point) {
	b.add(job{kind: kindPublic, x: secret}, out)
}

// TweakAdd queues p + t·G. The tweak must not be secret.
func (b *Batch) TweakAdd(p Point, t Scalar, out *Point) {
	b.add(job{kind: kindTweakAdd, p: p, x: t}, out)
}

// Combine queues x·p + y·q. The factors must not be secret or zero.
func (b *Batch) Combine(p Point, x Scalar, q Point, y Scalar, out *Point) {
	b.add(job{kind: kindCombine, p: p, x: x, q: q, y: y}, out)
}

// MulAdd queues x·p + secret·G, where x is public and neither is zero. It is faster than Combine.
func (b *Batch) MulAdd(p Point, x, secret Scalar, out *Point) {
	b.add(job{kind: kindMulAdd, p: p, x: x, y: secret}, out)
}

// MulAddRecurring is MulAdd for a p that will be used many times. A table is kept for it, as by VerifyRecurring.
func (b *Batch) MulAddRecurring(p Point, x, secret Scalar, out *Point) {
	b.add(job{kind: kindMulAdd, recurs: true, p: p, x: x, y: secret}, out)
}

// Mul queues secret·p.
func (b *Batch) Mul(p Point, secret Scalar, out *Point) {
	b.add(job{kind: kindMul, p: p, x: secret}, out)
}

// ECDH queues the SHA-256 of secret·p in compressed form.
func (b *Batch) ECDH(p Point, secret Scalar, out *[32]byte) {
	b.add(job{kind: kindMul, p: p, x: secret}, out)
}

// Sign queues a low-S ECDSA signature, whose nonce has fresh entropy. A hash is often signed twice, and if a
// hardware fault spoiled one of two signatures with the same nonce, the pair would give the key away.
func (b *Batch) Sign(secret Scalar, hash [32]byte, out *Signature) {
	b.add(job{kind: kindSign, x: secret, y: hash}, out)
	nonce := &b.queue.jobs[len(b.queue.jobs)-1].nonce
	if _, err := io.ReadFull(b.entropy, nonce[:]); err != nil {
		panic(fmt.Errorf("drawing entropy for a signature: %w", err))
	}
	*nonce = hedgedNonce(secret, hash, *nonce)
}

// Verify queues a signature check. It refuses a high S, which Bitcoin nodes do not relay.
func (b *Batch) Verify(p Point, hash [32]byte, sig Signature, ok *bool) {
	b.add(job{kind: kindVerify, p: p, y: hash, sig: sig}, ok)
}

// VerifyRecurring is Verify for a key that will sign many times. A table is kept for it, which halves the later checks.
func (b *Batch) VerifyRecurring(key Point, hash [32]byte, sig Signature, ok *bool) {
	b.VerifyDerived(key, key, Scalar{}, hash, sig, ok)
}

// VerifyDerived is VerifyRecurring for a key that TweakAdd has made from tweak and a base that recurs.
func (b *Batch) VerifyDerived(key, base Point, tweak Scalar, hash [32]byte, sig Signature, ok *bool) {
	b.add(job{kind: kindVerify, recurs: key != Point{}, p: key, q: base, x: tweak, y: hash, sig: sig}, ok)
}

// Valid queues a check that p is a point on the curve.
func (b *Batch) Valid(p Point, ok *bool) {
	b.add(job{kind: kindValid, p: p}, ok)
}

// Pending reports whether any operation has yet to run.
func (b *Batch) Pending() bool { return b.queue != nil }

// Ticket stands for the operations that were queued when it was taken. The zero Ticket stands for none.
type Ticket struct {
	batch *batchState
	run   uint64
}

// Ticket returns one for all that is queued.
func (b *Batch) Ticket() Ticket {
	if !b.Pending() {
		return Ticket{}
	}
	return Ticket{b.batchState, b.runs}
}

// Pending reports whether its operations have yet to write their outputs.
func (t Ticket) Pending() bool { return t.batch != nil && t.batch.runs == t.run }

// Waits changes with each Wait, during which other work has had the processor's cache.
func (b *Batch) Waits() uint32 { return b.waits }

// Wait returns once everything queued has run. In a task of Each, the other tasks first run up to
// their own Wait. If the back end panics, so does every Wait that is under way, and the Batch can be used again.
func (b *Batch) Wait() {
	earlier := b.failure
	b.wait()
	if b.failure != earlier {
		panic(b.failure)
	}
}

func (b *Batch) wait() {
	b.waits++
	if b.running != nil {
		b.running.park()
		return
	}
	b.run()
}

func (b *batchState) run() {
	q := b.queue
	if q == nil {
		return
	}
	b.queue = nil
	defer func() {
		if p := recover(); p != nil {
			b.failure = &TaskPanic{Value: p, Stack: debug.Stack()}
		}
		b.runs++
		q.release()
	}()
	for jobs := range slices.Chunk(q.jobs, passSize) {
		b.pause()
		b.engine.run(jobs)
	}
	for i := range q.jobs {
		q.jobs[i].deliver(q.outs[i])
	}
}

func (q *queue) release() {
	q.jobs, q.outs = wiped(q.jobs), wiped(q.outs)
	queues.Put(q)
}

// wiped empties a slice for reuse, and leaves no secret or pointer in it.
func wiped[T any](s []T) []T {
	clear(s)
	return s[:0]
}

func (j *job) deliver(out any) {
	if !j.ok {
		*j = job{}
	}
	switch out := out.(type) {
	case *Point:
		*out = j.p
	case *Signature:
		*out = j.sig
	case *bool:
		*out = j.ok
	case *[32]byte:
		*out = [32]byte{}
		if j.ok {
			*out = sha256.Sum256(j.p[:])
		}
	}
}
