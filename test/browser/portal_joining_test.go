package browser

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPatientSeesWhatChangedSinceTheyReadOrSigned(t *testing.T) {
	runInEachEngine(t, func(t *testing.T) {
		e := startExchange(t, 1)
		studyPath := e.createStudy("heart", heartTitle, translatedStudy)
		e.startPortal()
		invited := e.invitePatient()
		p := openPage(t, invited.Link)
		p.focusWithTab("#code")
		p.reloadPage()
		p.focusWithTab("#code")
		require.Equal(t, invited.Code, evaluateScript[string](p, "document.activeElement.value"))
		p.pressButtons("#enroll")
		e.linkDevice(p)

		p.pressButtons("#show-view-find", "#review-1")
		require.NotContains(t, p.getText("dialog"), "Before")
		e.amendStudy(studyPath, "is never sold", "may be sold")
		p.pressButtons("#dialog-submit")
		p.waitForText("#status", "changed before your signature arrived")
		p.pressButtons("#status [id^=reopen-]")
		p.waitForText("dialog", "since you last read")
		require.Regexp(t, "(?s)Before.*is never sold.*After.*may be sold", p.getText("dialog"))
		p.checkLayout("changed-terms")
		p.pressButtons("#dialog-submit")
		p.waitForText("#study-1", "Taking part until")
		p.pressButtons("#review-1")
		require.NotContains(t, p.getText("dialog"), "Before")
		p.pressButtons("#dialog-cancel")

		second := participation{page: p, exchange: e}.openSecondBrowser()
		e.amendStudy(studyPath, "may be sold", "is sold")
		second.refreshUntil("#study-1", "Terms changed")
		second.requireDialog("#review-1", "since you signed.*Before.*may be sold.*After.*is sold")
	})
}

func TestCriteriaAppearInThePatientsLanguage(t *testing.T) {
	runInEachEngine(t, func(t *testing.T) {
		e := startExchange(t, 1)
		e.createStudy("heart", heartTitle, strings.NewReplacer(
			"  language: en\n", "  language: en\n  eligibility: [age_years >= 65]\n  column_labels: {age_years: Age}\n",
			"    vi:\n", "    vi:\n      column_labels: {age_years: Tuổi}\n").Replace(translatedStudy))
		e.startPortal()
		p, _ := e.enrollAndGrant(e.invitePatient())
		p.requireDialog("#review-1", "Age of at least 65")
		p.pressButtons("#language")
		p.requireDialog("#review-1", "Tuổi [^\n]*65")
	})
}

func TestSearchIgnoresPunctuationAndCoversBothLists(t *testing.T) {
	runInEachEngine(t, func(t *testing.T) {
		e := startExchange(t, 1)
		for index, title := range strings.Split("Parkinson’s tremor,Parkinson’s gait,Long COVID-19,A,B,C,D,E,F", ",") {
			e.createBeatStudy(fmt.Sprint("study-", index), title, "Text.", "USD", 5)
		}
		e.startPortal()
		p, _ := e.enrollAndGrant(e.invitePatient())
		for query, expected := range map[string]string{"Parkinson's": "Parkinson’s gait", "parkinsons": "Parkinson’s gait", "covid19": "Long COVID-19", "long-covid 19": "Long COVID-19"} {
			p.pressButtons("#show-view-own")
			p.typeText("#query", query)
			p.waitForText("#matches-find", ": 1")
			p.pressButtons("#matches-find")
			require.Equal(t, 1, p.countElements("#open-studies article"), query)
			require.Equal(t, expected, p.getText("#open-studies h3"))
		}
	})
}

func TestLineOfDescriptionIsNoColumnLabel(t *testing.T) {
	t.Parallel()
	e := startExchange(t, 1)
	e.createStudy("heart", heartTitle, `terms: {purpose: research, currency: USD, description: "We read:\nage: in whole years", eligibility: [age >= 40]}
schedule: {round_duration: 1h}
model: {architecture: logistic, label: num > 0, ranges: {age: [0, 100]}}`)
	e.startPortal()
	p := openPage(t, e.invitePatient().Link)
	p.pressButtons("#enroll")
	p.requireDialog("#review-1", "(?i)age of at least 40")
}
