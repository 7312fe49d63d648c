package main

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"

	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/audit"
)

func summarise(w io.Writer, r *audit.Result) {
	fmt.Fprintf(w, "\npayments     %.1f a second on %d channels, %d of %d failed, %d retries; generator lag p99 %v\n",
		r.PaymentsPerS, r.Channels, r.Outcomes.Failed, r.Outcomes.Payments, r.Retries, r.P99Lag)
	for _, class := range audit.Classes {
		if n := r.ClassPayments[class]; n > 0 {
			fmt.Fprintf(w, "  %-10s %d, p50 %v, p99 %v\n", class, n, r.P50[class], r.P99[class])
		}
	}
	fmt.Fprintf(w, "  added      p50 %v, p99 %v beyond two round trips with each peer\n", r.P50Added, r.P99Added)
	if r.Refusals[op.Busy] > 0 {
		fmt.Fprintf(w, "  admitted   p99 %v; %.1f a second in the leanest 5 s\n", r.P99Admitted, r.LeastPerS)
	}
	if len(r.Refusals) > 0 {
		fmt.Fprintf(w, "  refusals   %s\n", strings.TrimSuffix(strings.TrimPrefix(fmt.Sprint(r.Refusals), "map["), "]"))
	}
	fmt.Fprintf(w, "  in all     %s; p99 %v with no fault excused\n", describe(r.Outcomes), r.P99Unexcused)
	listSlowPeriods(w, r.SlowPeriods)
	if r.PeersStalled {
		fmt.Fprintln(w, "  the peers' workers stalled through most of that, so the delay may be the lab's; the verdict counts it all the same")
	}
	if s := r.Surge; s.Payments > 0 {
		fmt.Fprintf(w, "surge        from %.0f to %.0f s: %.0f a second offered, goodput %.0f, and %.0f in the leanest 5 s; admitted p99 %v\n",
			s.Start, s.End, s.Offered, s.Goodput, s.Least, s.P99Admitted)
		fmt.Fprintf(w, "  its own    %s\n", describe(s.Outcomes))
		fmt.Fprintf(w, "  after it   backlog %v; recovery %v\n", s.Backlog, s.Recovery)
	}
	fmt.Fprintf(w, "settlements  %d confirmed, the largest of %d members; %d splices locked; up to %d candidates at once\n",
		r.Settlements, r.LargestSettlement, r.Locked, r.MaxCandidates)
	if len(r.Broadcasts) > 0 {
		slowest := slices.MaxFunc(r.Broadcasts, func(a, b audit.Broadcast) int { return cmp.Compare(a.Took, b.Took) })
		fmt.Fprintf(w, "  broadcast  %v after the first order, and %v at the most\n", r.Broadcasts[0].Took, slowest.Took)
	}
	if o := r.Outside; o.Channels > 0 {
		fmt.Fprintf(w, "outside      %.1f of those a second, over %d public channels; %.4f%% of the undisturbed succeeded; clear p50 %v, p99 %v\n",
			o.PaymentsPerS, o.Channels, 100*o.SettledShare, o.P50[audit.Clear], o.P99[audit.Clear])
		fmt.Fprintf(w, "  in all     %d sent in %d parts, for %d msat of routing fees; %d received; %d held by their payees\n", o.Sent, o.Parts, o.RoutingFees, o.Received, o.Held)
	}
	if n := r.Newcomers; n.Paid > 0 {
		fmt.Fprintf(w, "new users    %d paid within %.1f s, by %d fundings; each in p50 %v, p99 %v; %d retries\n", n.Paid, n.Took, n.Fundings, n.P50, n.P99, n.Retries)
	}
	fmt.Fprintf(w, "pauses       longest %v, p99 %v; longest convergence %.1f s; drain %.1f s\n", r.MaxPause, r.P99Pause, r.MaxConverge, r.Drain)
	fmt.Fprintf(w, "hub          %.0f us of CPU and %.0f bytes written per payment; peak memory %d MB; ran %.0f s and waited %.0f s for a core\n",
		r.HubCPUPerPayment, r.HubBytesPerPayment, r.HubPeakRSS>>20, r.HubCPUSeconds, r.HubWaitSeconds)
	fmt.Fprintf(w, "  each       %.0f bytes of records on a replica; %.0f allocations of %.0f bytes in all\n", r.HubRecordBytes, r.HubAllocations, r.HubAllocatedBytes)
	if g := r.Growth; g != (audit.Growth{}) {
		fmt.Fprintf(w, "  offline    %d bytes of heap for each channel, besides %d MB of curve tables; %d channels not evicted; all returned in %.0f s\n",
			g.Heap, g.CurveCache/1e6, g.InMemory, g.Return)
		fmt.Fprintf(w, "             %.2f cores idle, and %v of CPU a block; GetBalance %v; fresh metrics %v, and at most %v under load\n",
			g.IdleCores, g.BlockCPU, g.Balance, g.Metrics, r.SlowestScrape)
	}
	fmt.Fprintf(w, "peers        %.0f us of CPU per payment; their channels took %.1f s to open\n", r.PeerCPUPerPayment, r.Opening)
	fmt.Fprintf(w, "audit        %d payments, %d signed commitments, every balance and wallet: %s\n", r.Scheduled, r.CommitmentsChecked, r.Balances)
	fmt.Fprintf(w, "events       %d from the hub's stream, %d of them wakes; %d suspensions of a phone\n", r.Events, r.Wakes, r.Suspensions)
	if r.Faults+r.Misbehaviours+r.Reorgs > 0 {
		fmt.Fprintf(w, "faults       %d, with %d misbehaviours and %d reorgs; %d unflushed bytes lost; %d restarts and %d reconnections of a channel checked\n",
			r.Faults, r.Misbehaviours, r.Reorgs, r.UnflushedBytes, r.Recounts, r.Reconnections)
	}
	for _, o := range r.Outages {
		whom, until := "every machine", "for good"
		if o.Machine != nil {
			whom = fmt.Sprint("machine ", *o.Machine)
		}
		if o.End != nil {
			until = fmt.Sprintf("to %.1f s", *o.End)
		}
		if o.Failover != 0 {
			until += fmt.Sprint("; every shard answered in ", o.Failover)
		}
		fmt.Fprintf(w, "  %-10s %s, from %.1f s %s; converged in %.1f s\n", o.Kind, whom, o.Start, until, o.Converge)
		fmt.Fprintf(w, "    window   %s; goodput %.0f a second while down; recovery %v\n", describe(o.Window), o.Goodput, o.Recovery)
		if o.Return.Payments > 0 {
			fmt.Fprintf(w, "    return   %s\n", describe(o.Return))
		}
	}
	if r.LonePeers > 0 {
		fmt.Fprintf(w, "lone peers   %d, resident in %d MB at the median, of which %d MB is private, and %d MB at the most\n",
			r.LonePeers, r.LoneRSS.Median/1e6, r.LonePrivate.Median/1e6, r.LoneRSS.Max/1e6)
	}
	if r.Closed > 0 {
		fmt.Fprintf(w, "closes       %d channels force-closed, and their coins counted\n", r.Closed)
	}
}

func describe(o audit.Outcomes) string {
	return fmt.Sprintf("%d payments, %d failed, %d over 1 s, %d over 5 s, slowest %v", o.Payments, o.Failed, o.Over1s, o.Over5s, o.Slowest)
}

// shownPeriods is how many of the slow periods the summary has room for.
const shownPeriods = 8

// listSlowPeriods prints those with the most slow payments, in order of time.
func listSlowPeriods(w io.Writer, all []audit.SlowPeriod) {
	worst := slices.SortedStableFunc(slices.Values(all), func(a, b audit.SlowPeriod) int { return b.Slow - a.Slow })
	worst = worst[:min(len(worst), shownPeriods)]
	slices.SortFunc(worst, func(a, b audit.SlowPeriod) int { return a.Start - b.Start })
	for _, p := range worst {
		share := func(s audit.Suspect) string { return fmt.Sprintf("%d %d%%", s.Number, 100*s.Slow/p.Slow) }
		fmt.Fprintf(w, "  slow       %d of %d from %d to %d s; through machine %s, shard %s, peer %s, peers host %s\n",
			p.Slow, p.Offered, p.Start, p.End, share(p.Machine), share(p.Shard), share(p.Peer), share(p.PeerHost))
		if p.Machine.Number < len(p.Machines) {
			m := p.Machines[p.Machine.Number]
			fmt.Fprintf(w, "    machine  %.1f cores, its host %.1f and %.1f stolen; gate %v, flush %v, round trip %v; in all, loads %v, long steps %v, stalls %v\n",
				m.Cores, m.Busy, m.Stolen, m.Gate, m.Flush, m.RoundTrip, m.Loads, m.LongSteps, m.Stalls)
		}
		fmt.Fprintf(w, "    peers    their host %.1f cores and %.1f stolen; gate %v; in all, long steps %v, stalls %v\n",
			p.Peers.Busy, p.Peers.Stolen, p.Peers.Gate, p.Peers.LongSteps, p.Peers.Stalls)
	}
}
