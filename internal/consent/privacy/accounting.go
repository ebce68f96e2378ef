// Package privacy holds the differential privacy of a study: the conversion
// between its budget and epsilon, and the noise of a round.
//
// Budgets and charges are rho of zero-concentrated differential privacy, as integers in
// units of 1e-9. Two inputs are adjacent if one has zeros for all updates of one patient.
// Results are cited from Canonne, Kamath and Steinke, "The Discrete Gaussian for
// Differential Privacy" (2020).
package privacy

import (
	"fmt"
	"math"
	"math/big"
)

const (
	// Delta is the delta of every epsilon in this package.
	Delta = 1e-7
	// DefaultEpsilon and DefaultMaxContributions apply to terms that name no privacy parameters.
	DefaultEpsilon          = 4
	DefaultMaxContributions = 35
	// MaxEpsilon bounds the epsilon of a study that patients are told is private.
	MaxEpsilon = 100
	// Sensitivity is the largest L2 norm of a private update, in quantization steps.
	Sensitivity = math.MaxInt16
	// MarginDeviations is the number of standard deviations within which 95% of the noise lies.
	MarginDeviations = 1.96

	unitsPerRho = 1e9
)

// ComputeEpsilon returns the epsilon at Delta of a budget or of its spent part, for
// the removal of a patient's updates.
func ComputeEpsilon(rhoUnits uint64) float64 {
	return convertRho(float64(rhoUnits) / unitsPerRho)
}

// convertRho minimizes the paper's bound over the Renyi order alpha = 1 + x:
//
//	epsilon = alpha*rho + log(1 - 1/alpha) - log(alpha*Delta)/(alpha - 1)
//
// Its derivative, rho + log(alpha*Delta)/x^2, changes sign once. Every order
// gives a valid bound, so an inexact minimum errs toward a larger epsilon.
func convertRho(rho float64) float64 {
	low, high := 0.0, 1/Delta
	for range 100 {
		if x := (low + high) / 2; rho*x*x+math.Log((1+x)*Delta) < 0 {
			low = x
		} else {
			high = x
		}
	}
	alpha := 1 + high
	return max(0, alpha*rho+math.Log(high/alpha)-math.Log(alpha*Delta)/high)
}

// ComputeBudget returns the largest charge of which maxContributions stay within
// epsilon, and the budget that allows exactly that many contributions.
func ComputeBudget(epsilon float64, maxContributions uint64) (budget, charge uint64, err error) {
	if !(epsilon > 0 && epsilon <= MaxEpsilon) {
		return 0, 0, fmt.Errorf("epsilon is %g, expected more than 0 and at most %d", epsilon, MaxEpsilon)
	}
	// At MaxEpsilon, rho is below epsilon.
	limit, excess := uint64(0), uint64(MaxEpsilon*unitsPerRho)
	for excess-limit > 1 {
		if middle := (limit + excess) / 2; ComputeEpsilon(middle) <= epsilon {
			limit = middle
		} else {
			excess = middle
		}
	}
	if limit == 0 {
		return 0, 0, fmt.Errorf("epsilon is %g, expected at least %.5f", epsilon, ComputeEpsilon(1)+5e-6)
	}
	if maxContributions == 0 || maxContributions > limit {
		return 0, 0, fmt.Errorf("max_contributions is %d, expected 1 to %d at epsilon %g", maxContributions, limit, epsilon)
	}
	charge = limit / maxContributions
	return charge * maxContributions, charge, nil
}

// ComputeSigma returns the least integer scale of the noise, in quantization steps, at which
// a contribution costs at most charge: Sensitivity^2 / (2*sigma^2). It is below 2^30. charge must be positive.
func ComputeSigma(charge uint64) uint64 {
	const varianceAtOneUnit = Sensitivity * Sensitivity * unitsPerRho / 2
	largestInsufficientVariance := new(big.Int).SetUint64((varianceAtOneUnit - 1) / charge)
	return new(big.Int).Sqrt(largestInsufficientVariance).Uint64() + 1
}
