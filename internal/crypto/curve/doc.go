// Package curve does secp256k1 arithmetic, one operation at a time or in batches.
//
// Protocol code queues operations on a [Batch] and calls [Batch.Wait] when it needs the results.
// Run under [Batch.Each], many such straight-line functions share each trip to the back end:
//
//	b.Each(len(channels), func(i int) {
//		var ok bool
//		b.Verify(channels[i].key, channels[i].hash, channels[i].sig, &ok)
//		b.Wait() // the other channels queue their work, then all of it runs at once
//		channels[i].accept(ok)
//	})
//
// Every operation on a secret takes constant time.
//
// There are three back ends, with the same results: avx512-ifma, avx2 and libsecp256k1. The first that
// the processor supports and that passes a self-test at start-up is used. To insist on one, set
// SPLICED_CURVE to its name; the program exits if it cannot comply.
package curve
