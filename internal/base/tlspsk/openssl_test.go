package tlspsk

import (
	"bufio"
	"context"
	"encoding/hex"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const opensslTimeout = time.Minute

// opensslProcess is s_client or s_server. It sends its input, and prints what it receives.
type opensslProcess struct {
	t      *testing.T
	input  io.Writer
	output *bufio.Scanner
}

func startOpenSSL(t *testing.T, arguments ...string) *opensslProcess {
	if _, err := exec.LookPath("openssl"); err != nil && os.Getenv("CI") == "" {
		t.Skip("openssl is not installed")
	}
	ctx, cancel := context.WithTimeout(t.Context(), opensslTimeout)
	t.Cleanup(cancel)
	command := exec.CommandContext(ctx, "openssl", append(arguments, "-tls1_3", "-allow_no_dhe_kex", "-ciphersuites", "TLS_AES_128_GCM_SHA256")...)
	input, err := command.StdinPipe()
	require.NoError(t, err)
	output, err := command.StdoutPipe()
	require.NoError(t, err)
	command.Stderr = command.Stdout
	require.NoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() })
	return &opensslProcess{t, input, bufio.NewScanner(output)}
}

func (p *opensslProcess) writeLine(line string) {
	_, err := io.WriteString(p.input, line+"\n")
	require.NoError(p.t, err)
}

// waitForOutput returns the rest of the next line that has text.
func (p *opensslProcess) waitForOutput(text string) string {
	p.t.Helper()
	var skipped []string
	for p.output.Scan() {
		if _, rest, isFound := strings.Cut(p.output.Text(), text); isFound {
			return rest
		}
		skipped = append(skipped, p.output.Text())
	}
	require.FailNow(p.t, "openssl ended without the expected output", "expected %q in:\n%s", text, strings.Join(skipped, "\n"))
	return ""
}

func requireLine(t *testing.T, conn *Conn, expected string) {
	t.Helper()
	line := make([]byte, len(expected)+1)
	_, err := io.ReadFull(conn, line)
	require.NoError(t, err)
	require.Equal(t, expected+"\n", string(line))
}

func limitSocket(t *testing.T, socket net.Conn, err error) net.Conn {
	require.NoError(t, err)
	require.NoError(t, socket.SetDeadline(time.Now().Add(opensslTimeout)))
	t.Cleanup(func() { _ = socket.Close() })
	return socket
}

func TestOpenSSLClientResumes(t *testing.T) {
	t.Parallel()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	store, directory := NewStore(1), t.TempDir()
	sessionPath, earlyDataPath := filepath.Join(directory, "session.pem"), filepath.Join(directory, "request")
	require.NoError(t, os.WriteFile(earlyDataPath, []byte("early request\n"), 0o600))
	runConnection := func(expectedEarlyOutcome string, arguments ...string) {
		client := startOpenSSL(t, append([]string{"s_client", "-connect", listener.Addr().String(), "-sess_out", sessionPath}, arguments...)...)
		socket, err := listener.Accept()
		server, chain, err := store.Accept(limitSocket(t, socket, err))
		require.NoError(t, err)
		require.NoError(t, server.SendTicket(chain))
		if expectedEarlyOutcome == "accepted" {
			requireLine(t, server, "early request")
		}
		requireWrite(t, server, "first response\n")
		require.Equal(t, expectedEarlyOutcome, client.waitForOutput("Early data was "))
		client.waitForOutput("first response")
		client.writeLine("K") // This command requests a KeyUpdate.
		client.waitForOutput("KEYUPDATE")
		client.writeLine("second request")
		requireLine(t, server, "second request")
		require.True(t, server.owesKeyUpdate)
		requireWrite(t, server, "second response\n")
		client.waitForOutput("second response")
		require.NoError(t, server.CloseWrite())
		_, err = readAvailable(server)
		require.Equal(t, io.EOF, err)
		client.waitForOutput("closed")
	}
	// An argument cannot hold a zero byte.
	ticket := addExternalTicket(store, newChain(1))
	for strings.Contains(string(ticket.Identity), "\x00") {
		ticket = addExternalTicket(store, newChain(1))
	}
	runConnection("not sent", "-psk_identity", string(ticket.Identity), "-psk", hex.EncodeToString(ticket.Key[:]))
	runConnection("not sent", "-sess_in", sessionPath)
	runConnection("accepted", "-sess_in", sessionPath, "-early_data", earlyDataPath)
	store.entries[0].issueOffset -= 6 * maxAgeDifference
	runConnection("rejected", "-sess_in", sessionPath, "-early_data", earlyDataPath)
}

func TestOpenSSLServerResumes(t *testing.T) {
	t.Parallel()
	ticket := &Ticket{Identity: []byte("external identity"), Key: secret{1, 2, 3}, IsExternal: true}
	server := startOpenSSL(t, "s_server", "-accept", "127.0.0.1:0", "-nocert", "-early_data", "-num_tickets", "1",
		"-psk_identity", string(ticket.Identity), "-psk", hex.EncodeToString(ticket.Key[:]))
	address := server.waitForOutput("ACCEPT ")
	for index := range 3 {
		socket, err := net.Dial("tcp", address)
		client := NewClient(limitSocket(t, socket, err), "server.test", ticket)
		requireWrite(t, client, "first request\n")
		require.Equal(t, index == 0, client.IsEstablished(), "only a ticket allows early data here")
		server.waitForOutput("first request")
		require.NoError(t, client.sendSecondFlight())
		requireWrite(t, client, "second request\n")
		server.waitForOutput("second request")
		server.writeLine("first response")
		requireLine(t, client, "first response")
		ticket = client.TakeTicket()
		require.NotNil(t, ticket)

		server.writeLine("K")
		for !client.owesKeyUpdate {
			require.NoError(t, client.processRecord())
		}
		server.writeLine("second response")
		requireLine(t, client, "second response")
		requireWrite(t, client, "third request\n")
		server.waitForOutput("third request")
		require.NoError(t, client.CloseWrite())
		_, err = readAvailable(client)
		require.Equal(t, io.EOF, err)
		require.NoError(t, client.Close())
	}
}
