package decisions

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
)

const decisionCount = 10

var studyNames = []string{"alpha", "beta"}

// outboxEntry is one of the client's revocations. isCommitted refers to the cluster that runs.
type outboxEntry struct {
	target                  string
	isCommitted, isAnswered bool
}

// model is the reference implementation of a ledger and a client. It emits steps, and the expectations that follow from them.
type model struct {
	random   *rand.Rand
	steps    []string
	isLinked bool
	outbox   []*outboxEntry
	isActive map[string]bool
	// isOutdated marks the studies with a write that the client may not know. A library then refuses a grant, and the portal does not.
	isOutdated map[string]bool
	// missesRestore lasts until learn_restore, and lacksStudies from then until the client is online.
	isOffline, missesRestore, lacksStudies bool
}

// generateScenario returns a sequence of decisions, lost messages and crashes, with one restore.
func generateScenario(seed uint64, kind string) Scenario {
	m := &model{random: rand.New(rand.NewPCG(seed, 0)), isLinked: kind == "linked", isActive: map[string]bool{}, isOutdated: map[string]bool{}}
	actions := []func(study string){
		m.grantStudy, m.grantElsewhere, m.grantElsewhere, m.revokeElsewhere, m.revokeOnline,
		m.revokeOffline, m.revokeWithoutResponse, m.revokeAndCrash, m.reorderGrant,
	}
	m.grantStudy(m.chooseValue(studyNames...))
	restoreIndex := decisionCount/3 + m.random.IntN(decisionCount/2)
	for index := range decisionCount {
		if index == restoreIndex {
			m.restoreCluster()
		}
		actions[m.random.IntN(len(actions))](m.chooseValue(studyNames...))
		if m.random.IntN(3) == 0 {
			m.addSteps("restart")
		}
		m.addExpectations()
	}
	m.resendOutbox()
	m.addExpectations()
	return Scenario{Name: fmt.Sprint("seed_", seed), Clients: []string{kind}, Steps: m.steps}
}

func (m *model) addSteps(steps ...string) { m.steps = append(m.steps, steps...) }

func (m *model) chooseValue(values ...string) string { return values[m.random.IntN(len(values))] }

func (m *model) chooseTarget(study string) string { return m.chooseValue(study, study, "all") }

func listStudies(target string) []string {
	if target == "all" {
		return studyNames
	}
	return []string{target}
}

func (m *model) hasPendingEntry(studies ...string) bool {
	return slices.ContainsFunc(m.outbox, func(entry *outboxEntry) bool {
		return !entry.isAnswered && (entry.target == "all" || slices.Contains(studies, entry.target))
	})
}

func (m *model) addExpectations() {
	active, training := []string{"expect_active"}, []string{"expect_training"}
	for _, study := range studyNames {
		if m.isActive[study] {
			active = append(active, study)
		}
		if m.isActive[study] && !m.hasPendingEntry(study) {
			training = append(training, study)
		}
	}
	m.addSteps(strings.Join(active, " "))
	if len(m.isOutdated) == 0 && !m.missesRestore {
		m.addSteps(strings.Join(training, " "))
	}
	if m.hasPendingEntry(studyNames...) {
		m.addSteps("expect_pending yes")
	} else if !m.lacksStudies {
		m.addSteps("expect_pending no")
	}
}

func (m *model) disconnectClient() {
	if !m.isOffline {
		m.addSteps("network offline")
	}
	m.isOffline = true
}

func (m *model) learnRestore() {
	if m.missesRestore {
		m.addSteps("learn_restore")
		m.missesRestore, m.lacksStudies = false, true
	}
}

// sendOutbox emits step, which makes the online client send its whole outbox.
func (m *model) sendOutbox(step string) {
	m.learnRestore()
	m.addSteps("network online", step)
	m.isOffline, m.lacksStudies = false, false
	for _, entry := range m.outbox {
		if !entry.isCommitted {
			for _, study := range listStudies(entry.target) {
				delete(m.isOutdated, study)
			}
			m.commitEntry(entry)
		}
		entry.isAnswered = true
	}
}

func (m *model) resendOutbox() { m.sendOutbox("resend") }

func (m *model) commitEntry(entry *outboxEntry) {
	entry.isCommitted = true
	for _, study := range listStudies(entry.target) {
		m.isActive[study] = false
	}
}

// appendEntry returns the step that revokes. The portal can name only a study that it has read.
func (m *model) appendEntry(target string) string {
	if m.lacksStudies {
		target = "all"
	}
	m.outbox = append(m.outbox, &outboxEntry{target: target})
	return "revoke " + target
}

func (m *model) grantStudy(study string) {
	if m.isLinked {
		m.resendOutbox()
		clear(m.isOutdated)
	} else if m.isOutdated[study] {
		m.revokeOnline(study)
	}
	m.sendOutbox("grant " + study)
	m.isActive[study] = true
}

func (m *model) grantElsewhere(study string) {
	m.addSteps("other_grant " + study)
	m.isActive[study], m.isOutdated[study] = true, true
}

func (m *model) revokeElsewhere(study string) {
	m.addSteps("other_revoke " + study)
	m.isActive[study], m.isOutdated[study] = false, true
}

func (m *model) revokeOnline(study string) {
	m.learnRestore()
	m.sendOutbox(m.appendEntry(m.chooseTarget(study)))
}

func (m *model) revokeOffline(study string) {
	m.disconnectClient()
	m.addSteps(m.appendEntry(m.chooseTarget(study)))
}

func (m *model) revokeWithoutResponse(study string) {
	m.grantStudy(study)
	m.addSteps("network drop_responses", m.appendEntry(study))
	m.commitEntry(m.outbox[len(m.outbox)-1])
	m.disconnectClient()
}

// revokeAndCrash ends the client before it can save its state.
func (m *model) revokeAndCrash(study string) {
	m.disconnectClient()
	m.addSteps("storage locked", m.appendEntry(m.chooseTarget(study)), "restart", "storage working")
}

// reorderGrant delivers a grant only after the patient has revoked that study or the other one.
func (m *model) reorderGrant(study string) {
	if m.grantStudy(study); m.isLinked {
		return
	}
	m.disconnectClient()
	m.addSteps("start_grant " + study)
	[]func(string){m.revokeElsewhere, m.revokeOffline}[m.random.IntN(2)](m.chooseValue(studyNames...))
	m.resendOutbox()
}

// restoreCluster loses every write. A patient resends acknowledged revocations, but a linked device's name only lost mandates.
func (m *model) restoreCluster() {
	m.disconnectClient()
	m.addSteps("restore")
	m.missesRestore = true
	clear(m.isActive)
	clear(m.isOutdated)
	for _, entry := range m.outbox {
		entry.isCommitted = m.isLinked && entry.isAnswered
	}
	for _, study := range listStudies(m.chooseValue("alpha", "beta", "all")) {
		m.grantElsewhere(study)
	}
	if m.random.IntN(2) == 0 {
		m.learnRestore()
	}
}
