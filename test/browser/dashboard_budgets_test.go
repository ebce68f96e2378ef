package browser

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDashboardShowsBudgetsKindsCommentAndHashOfDownload(t *testing.T) {
	t.Parallel()
	e, path := startExchange(t, 1), filepath.Join(t.TempDir(), "records.csv")
	require.NoError(t, os.WriteFile(path, []byte("pulse,event\n70,0\n90,1\n"), 0o600))
	e.createStudy("heart", heartTitle, `paused: true
terms: {purpose: research, compensation: 5, currency: USD, description: Test.}
schedule: {round_duration: 2s}
model: {architecture: logistic, label: event > 0, ranges: {pulse: [40, 120]}}`)
	p := openPage(t, e.startProcess("study", "dashboard", "heart").waitForOutput("Dashboard: "))
	p.waitForText("#budgets", "Compensation: 0.00 USD reserved, 10000.00 USD of 10000.00 USD left · Privacy budget: each contributor has at least 35 of 35 contributions left")
	e.startProcess("fleet", "--study", "heart", "--data", path, "--devices", "1", "--wait").waitForOutput("patients granted mandates")
	e.runQuery("evaluate", "heart")
	p.waitForText("#budgets", "Compensation: 50.50 USD reserved, 9949.50 USD of 10000.00 USD left · Privacy budget: each contributor has at least 34 of 35 contributions left")
	p.waitForText("#versions", "0 ± 50\t")
	p.waitForText("#versions", "\tevaluation\t")

	e.runCommand("study", "suspend", "heart", "--comment", markup)
	p.waitForText("#review-comment", markup)
	require.Zero(t, p.countElements("#review-comment img"))

	const isNoticeVisible = "document.getElementById('lock-notice').offsetHeight > 0"
	require.False(t, evaluateScript[bool](p, isNoticeVisible))
	p.movePointer("#download-0")
	p.waitUntil(isNoticeVisible)
	p.pressButtons("#download-0")
	downloaded, err := os.ReadFile(p.waitForDownload("heart-v0.safetensors"))
	require.NoError(t, err)
	hash := fmt.Sprintf("%x", sha256.Sum256(downloaded))
	p.waitForText("#download-hash", hash)
	require.NotContains(t, p.getText("#versions"), hash[:10], "the ledger's file has the optimizer's state")
	p.checkLayout("dashboard-budgets")
}
