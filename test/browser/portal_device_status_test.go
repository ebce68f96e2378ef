package browser

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/internal/node/provision"
)

const qtcStudy = `terms: {purpose: research, currency: USD, description: Text., privacy: none, eligibility: [age >= 50]}
schedule: {round_duration: 2s, version_limit: 0}
model: {architecture: linear, label: qtc, standardize: false, ranges: {age: [18, 100], qtc: [300, 600]}}`

// requireDeviceStatus waits for an English status on the card of a study, and checks the list of devices and the other language.
func (p *page) requireDeviceStatus(study int, english, vietnamese string) {
	p.t.Helper()
	card := fmt.Sprint("#study-", study)
	p.refreshUntil(card, "My watch: "+english)
	require.Contains(p.t, p.getText("#devices"), english)
	p.pressButtons("#language")
	require.Contains(p.t, p.getText(card), vietnamese)
	p.pressButtons("#language")
}

func TestPatientAndResearcherSeeWhyADeviceDoesNotContribute(t *testing.T) {
	runInEachEngine(t, func(t *testing.T) {
		e, dataPath := startExchange(t, 1), filepath.Join(t.TempDir(), "records.csv")
		writeRecords := func(content string) {
			require.NoError(t, os.WriteFile(dataPath+".new", []byte(content), 0o600))
			require.NoError(t, os.Rename(dataPath+".new", dataPath))
		}
		e.amendStudy(e.createStudy("qtc", "QT interval", qtcStudy), "min_contributors: 1", "min_contributors: 2")
		e.createStudy("single", "QT interval alone", qtcStudy)
		e.startPortal()
		p, devicePath := e.enrollAndGrant(e.invitePatient())
		p.requireDeviceStatus(1, "Never connected since you signed. Open its app", "Chưa từng kết nối")
		require.Contains(t, p.getText("#study-1 .badge.warning"), "but no device is contributing")

		writeRecords("qt_corrected,age\n410,30\n")
		e.startProcess("device", "run", devicePath, "--data", dataPath, "--sync-interval", "200ms")
		p.requireDeviceStatus(1, "Data missing: its records lack qtc. Add these data", "thiết bị không có qtc")
		p.checkLayoutInBothLanguages("device-status")
		const diagnostic = `Patients whose device lacks the column "qtc": up to 10.`
		dashboard := openPage(t, e.startProcess("study", "dashboard", "qtc").waitForOutput("Dashboard: "))
		dashboard.waitForText("#diagnostics", diagnostic)
		require.Contains(t, e.runCommand("study", "show", "qtc"), diagnostic)

		require.NoError(t, os.Remove(dataPath))
		p.requireDeviceStatus(1, "Data unavailable: it could not read your records. Unlock it", "Không đọc được dữ liệu")
		writeRecords("qtc,age\n410,30\n")
		p.requireDeviceStatus(1, "Not eligible: its records do not meet the study’s conditions. If your records change", "Không đủ điều kiện")
		writeRecords("qtc,age\n410,60\n420,61\n")
		p.pressButtons("#review-1", "#dialog-submit")
		p.requireDeviceStatus(1, "Ready, and waiting for other patients", "đang chờ các bệnh nhân khác")
		require.Equal(t, 1, p.countElements("#study-1 .badge.success"))

		p.pressButtons("#review-2", "#dialog-submit")
		p.requireDeviceStatus(2, "Your last contribution: ", "Lần đóng góp gần nhất")
		exportPath := filepath.Join(t.TempDir(), "export")
		e.runCommand("ledger", "export", "-o", exportPath)
		e.runCommand("verify", exportPath)
	})
}

func TestPatientSeesThatADeviceLacksRecordsOrCode(t *testing.T) {
	runInEachEngine(t, func(t *testing.T) {
		e, dataPath := startExchange(t, 1), filepath.Join(t.TempDir(), "records.csv")
		require.NoError(t, os.WriteFile(dataPath, []byte("dose,response\n"), 0o600))
		ownModelPath, err := filepath.Abs("../../examples/device/initial.safetensors")
		require.NoError(t, err)
		e.createStudy("line", "Dose and response", `terms: {purpose: research, currency: USD, description: Text., fields: [dose, response]}
schedule: {round_duration: 2s, version_limit: 0}
model: {file: `+ownModelPath+`}`)
		e.startPortal()
		p, devicePath := e.enrollAndGrant(e.invitePatient())
		e.startProcess("device", "run", devicePath, "--data", dataPath, "--sync-interval", "200ms")
		p.requireDeviceStatus(1, "Data missing: it has no records for this study. Allow its app", "không có dữ liệu cho nghiên cứu này")

		require.NoError(t, os.WriteFile(dataPath, []byte("dose,response\n1,2\n"), 0o600))
		p.requireDeviceStatus(1, "App too old: it cannot run this study. Update its app", "Ứng dụng quá cũ")
		require.Contains(t, e.runCommand("study", "show", "line", "--credential", provision.GetCredentialPath(e.Directory, pki.RoleReviewer)), "Patients whose app cannot run the study: up to 10.")
	})
}
