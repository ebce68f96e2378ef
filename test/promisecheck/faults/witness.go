package faults

import (
	"slices"
	"time"

	"github.com/vuong-health-commons/fedfence/test/promisecheck/trace"
)

// witnessScenarios fail the witness's replicas, for which the ledger must never wait.
var witnessScenarios = []scenario{
	{"kill-one-witness", func(f *injection) { f.killNodes(selectRandomElement(f.random, f.witnesses)); f.sustainFault(nil) }},
	{"kill-leader-and-witness", func(f *injection) {
		f.killNodes(slices.Concat(f.witnesses, f.ledgers[:1])...)
		f.sustainWitnessLoss(f.selectDuration())
	}},
	{"kill-majority-of-witness", func(f *injection) { f.killNodes(f.witnesses[1:]...); f.sustainWitnessLoss(f.selectDuration()) }},
	{"pause-witness", func(f *injection) { f.pauseNodes(f.witnesses...); f.sustainWitnessLoss(lastingFaultDuration) }},
	{"partition-witness", func(f *injection) {
		f.partitionNodes(f.witnesses[1:], slices.Concat(f.addGateways(f.ledgers), f.witnesses[:1]))
		f.sustainWitnessLoss(f.selectDuration())
	}},
}

func (f *injection) sustainWitnessLoss(duration time.Duration) {
	begin := f.trace.GetElapsedTime()
	time.Sleep(duration)
	f.recordFault(trace.Fault{Begin: begin, NoWitnessMajority: true, RequiresVersions: true})
}
