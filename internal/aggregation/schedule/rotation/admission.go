package rotation

// maxLead is the limit: the greatest lead at which a contended round admits a patient, except for a vacancy turn.
const maxLead = OneTurn

// IsWithinLimit reports whether the patient's lead is at most one turn. A selection of any other patient is a vacancy turn.
func (p Plan) IsWithinLimit(patient Patient) bool { return p.GetLead(patient) <= maxLead }

// GetSelectionEndMs returns the time until which a contended round selects a device whose last turn took workMs, or 0 if that is unknown.
func (r Round) GetSelectionEndMs(workMs uint32, isAlwaysOn bool) int64 {
	marginMs := r.DurationMs / 10
	if isAlwaysOn && !r.HasLongWindow {
		marginMs = r.DurationMs / 4 // The device loses nothing by waiting for the next round.
	}
	return r.OpenMs + r.DurationMs - min(max(marginMs, 3*int64(workMs)/2), r.DurationMs/2)
}

// DeclinesStandby reports whether the open round, with CheckIn.SelectedCount selections, ends the handshake of a standby device.
func (r Round) DeclinesStandby(selectedCount uint32, nowMs int64) bool {
	return selectedCount >= r.CohortSize && nowMs < r.GetEndMs() && !r.isAfterArrivals(nowMs)
}

// NeedsUninvited reports whether the open round selects a device that is connected for another study, which saves a connection.
// In a long window that must not fill the round early, because devices that are rarely awake would then find it full.
func (r Round) NeedsUninvited(selectedCount uint32, nowMs int64) bool {
	return !r.HasLongWindow || !r.IsContended() || float64(selectedCount) < float64(r.CohortSize)*float64(nowMs-r.OpenMs)/float64(r.GetWindowMs())
}

// isAfterArrivals reports whether a device that comes at nowMs probably came for the next round, because rounds have opened late.
func (r Round) isAfterArrivals(nowMs int64) bool {
	return !r.HasLongWindow && nowMs >= r.OpenMs+r.DurationMs/2
}

// AdmitsPatient reports whether a covered patient whom the open round has not selected may take quota at nowMs.
// It uses only integer arithmetic, so all aggregators decide alike.
func AdmitsPatient(round Round, patient Patient, nowMs int64) bool {
	const rampDivisor = 5
	windowMs := round.GetWindowMs()
	remainingMs := round.OpenMs + windowMs - nowMs
	switch {
	case !round.IsContended(), round.HasShortage && remainingMs <= 0:
		return true
	case round.HasLongWindow, remainingMs <= 0: // A device with an execution window cannot wait for the limit to rise.
		return round.IsWithinLimit(patient)
	}
	// The limit rises from maxLead/2 in the last part of the window, so that polling does not displace patients who are behind.
	rampMs := max(windowMs/rampDivisor, 1)
	return round.GetLead(patient) <= maxLead-maxLead/2*Turns(min(remainingMs, rampMs))/Turns(rampMs)
}
