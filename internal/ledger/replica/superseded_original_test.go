package replica_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/internal/node"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/internal/node/provision"
)

// A copy that directly follows init-add never serves: see TestCopyFromBeforeGrowthWaitsForLaterMembers.
func TestOnlyTheServingDirectoryLeadsAfterMemberAdd(t *testing.T) {
	for _, steps := range []string{
		"copy init-add member-add",
		"init-add restart copy member-add",
		"copy start-original start-original init-add member-add",
		"copy move-original start-original init-add member-add",
		"copy move-original start-original start-original init-add member-add",
		"copy init-add start-original move-original start-original member-add",
		"init-add restart copy move-original start-original start-original member-add restart",
		"init-add member-add copy member-add",
		"init-add member-add member-add restart restart copy start-original member-add",
		"init-add member-add member-add copy move-original start-original start-original member-add",
		"upgrade copy init-add member-add move-original",
		"copy move-original start-original start-original upgrade init-add member-add",
		"init-add member-add upgrade copy member-add",
		"copy init-add damage-original member-add",
		"init-add member-add member-add restart-unstored restart-unstored copy member-add",
	} {
		t.Run(steps, func(t *testing.T) {
			t.Parallel()
			c := newTestCluster(t, 1, nil)
			s := c.servers[0]
			originalPath := filepath.Dir(s.config.KnownMembersPath)
			servingPath := originalPath
			var added *node.Config
			getMembersPath := func(path string) string { return filepath.Join(path, node.KnownMembersFileName) }
			startFrom := func(path string) {
				c.stopServer(s)
				s.config.Directory, s.config.KnownMembersPath = filepath.Join(path, filepath.Base(s.config.Directory)), getMembersPath(path)
				c.startServer(s)
			}
			serveFrom := func(path string) {
				startFrom(path)
				c.waitUntilHealthy()
				require.Eventually(t, func() bool {
					known, err := node.LoadKnownMembers(getMembersPath(path), s.config.Cluster)
					return err == nil && len(known.VoterNames) == 1 && len(known.AddedNames) == 0
				}, testTimeout, 5*time.Millisecond)
			}
			for step := range strings.FieldsSeq(steps) {
				if step != "member-add" {
					c.stopServer(s)
				}
				switch step {
				case "copy":
					servingPath = t.TempDir()
					require.NoError(t, os.CopyFS(servingPath, os.DirFS(originalPath)))
					serveFrom(servingPath)
				case "restart":
					serveFrom(servingPath)
				case "restart-unstored": // The process ends before it updates members.json.
					content, err := os.ReadFile(getMembersPath(servingPath))
					require.NoError(t, err)
					serveFrom(servingPath)
					c.stopServer(s)
					require.NoError(t, os.WriteFile(getMembersPath(servingPath), content, 0o600))
				case "start-original":
					serveFrom(originalPath)
					c.stopServer(s)
				case "move-original":
					require.NoError(t, os.Rename(originalPath, originalPath+"-previous"))
					require.NoError(t, os.CopyFS(originalPath, os.DirFS(originalPath+"-previous")))
				case "upgrade": // Earlier releases have no members.json.
					require.NoError(t, os.RemoveAll(getMembersPath(originalPath)))
					require.NoError(t, os.RemoveAll(getMembersPath(servingPath)))
				case "damage-original":
					require.NoError(t, os.Truncate(getMembersPath(originalPath), 0))
				case "init-add":
					added = c.nodes.AddNode(t, pki.RoleLedger)
				case "member-add":
					if s.server == nil {
						serveFrom(servingPath)
					}
					require.NoError(t, provision.RecordAdmission(c.nodes.Directory, s.node.Cluster, s.GetStatus().GetMember(), added.Name, false))
					require.NoError(t, s.AddMember(c.ctx, added.Name, added.Address, nil))
				default:
					t.Fatalf("unknown step %q", step)
				}
			}
			startFrom(originalPath)
			c.requireWaiting(s, "has served from another copy")
			serveFrom(servingPath)
			require.Len(t, s.ListMembers(), 2)
			c.stopServer(s)
		})
	}
}

func TestAdmissionByAnEarlierReleaseStopsOnlyAnOlderDirectory(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, nil)
	s := c.servers[0]
	membersPath, directory := s.config.KnownMembersPath, s.config.Directory
	// An earlier release ignores members.json.
	restartWith := func(path string) {
		c.stopServer(s)
		s.config.KnownMembersPath = path
		c.startServer(s)
	}
	c.stopServer(s)
	olderDirectory := t.TempDir()
	require.NoError(t, os.CopyFS(olderDirectory, os.DirFS(directory)))
	s.config.KnownMembersPath = ""
	c.startServer(s)
	c.waitUntilHealthy()
	added := c.nodes.AddNode(t, pki.RoleLedger)
	require.NoError(t, provision.RecordAdmission(c.nodes.Directory, s.node.Cluster, s.GetStatus().GetMember(), added.Name, true))
	require.NoError(t, s.AddMember(c.ctx, added.Name, added.Address, nil))
	restartWith("")
	c.waitUntilHealthy()

	s.config.Directory = olderDirectory
	restartWith(membersPath)
	c.requireWaiting(s, "has served from another copy")
	s.config.Directory = directory
	restartWith(membersPath)
	c.waitUntilHealthy()
}
