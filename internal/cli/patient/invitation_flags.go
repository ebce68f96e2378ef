package patient

import (
	"context"
	"fmt"
	"net/url"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/cli/command"
)

const portalURLFlag = "portal-url"

func addInvitationFlags(cmd *cobra.Command, defaultLifetime string) {
	cmd.Flags().String(command.ExpiresFlag, defaultLifetime, "`time` at which a code ends, within 30 days: a date, an RFC 3339 time, or a duration")
	cmd.Flags().String(portalURLFlag, "", "`URL` of the portal, for the link (default: the portal of 'fedfence up')")
}

// getPortalURL returns "" if neither the flag nor a local cluster names a portal.
func getPortalURL(cmd *cobra.Command) (string, error) {
	portalURL := command.GetFlag(cmd, portalURLFlag)
	if address, err := command.ReadLocalPortalAddress(command.GetClusterDirectory(cmd)); portalURL == "" && err == nil {
		portalURL = "http://" + address
	}
	if parsed, err := url.Parse(portalURL); portalURL != "" && (err != nil || parsed.Host == "") {
		return "", fmt.Errorf("--%s is %q, expected a URL such as https://consent.example.org", portalURLFlag, portalURL)
	}
	return portalURL, nil
}

func formatCodeLink(portalURL, code string) string {
	if portalURL == "" {
		return ""
	}
	return strings.TrimSuffix(portalURL, "/") + "/#code=" + code
}

// fetchCodeLifetime returns the time from ledger time to --expires.
func fetchCodeLifetime(ctx context.Context, cmd *cobra.Command, exchange *client.Client) (time.Duration, error) {
	now, err := command.FetchLedgerTime(ctx, exchange)
	if err != nil {
		return 0, err
	}
	expiry, err := command.ParseTime(command.ExpiresFlag, command.GetFlag(cmd, command.ExpiresFlag), now)
	return expiry.Sub(now), err
}
