package statemachine

import fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"

// ValidateCreation returns the error with which every ledger rejects create, whatever its state.
func ValidateCreation(create *fedfencev1.CreateStudy) error {
	return new(command).parseCreateStudy(create)
}
