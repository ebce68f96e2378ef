package protocol

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSessionCheckInRoundTrip(t *testing.T) {
	key, err := GenerateKey(P256)
	require.NoError(t, err)
	checkIn := SessionCheckIn{Key: key.PublicKey(), Proof: make([]byte, SignatureSize), StayMs: 5000, Encodings: 3}
	for study := range uint32(MaxSessionStudyCount) {
		checkIn.Studies = append(checkIn.Studies, StudyCheckIn{study, 7, study%2 == 0, 900, TermsPrefix{1}, bytes.Repeat([]byte{2}, 255)})
	}
	body := checkIn.Append(nil)
	require.Len(t, body, GetSessionCheckInSize(body))
	parsed, upload, err := ParseSessionCheckIn(append(body, "upload"...))
	require.NoError(t, err)
	require.Equal(t, checkIn, parsed)
	require.Equal(t, "upload", string(upload))

	_, _, err = ParseSessionCheckIn(body[:len(body)-1])
	require.ErrorContains(t, err, "truncated")
	checkIn.Studies[1].Study = 0
	_, _, err = ParseSessionCheckIn(checkIn.Append(nil))
	require.ErrorContains(t, err, "expected ascending IDs")
}

func TestSessionReplyRoundTrip(t *testing.T) {
	appointment := Appointment{DelayMs: 1, WindowMs: 2, RoundMs: 3, Aggregator: "a", Proof: []byte{4}}
	task := Task{Round: 3, Scope: Scope{Purpose: "research", Fields: []string{"ecg"}, Currency: "USD"}, Model: []byte("model")}
	reply := &SessionReply{Token: MAC{1}, TimeMs: 2, GrantPosition: 3, Outcomes: []StudyOutcome{
		{Study: 1, Appointment: appointment, Encodings: 1, Assignment: &Assignment{MAC{9}, MAC{1}, 2, appointment, []byte("terms"), task}},
		{Study: 2, Appointment: appointment, Code: CodeNotDue},
	}}
	body := reply.Append(nil)
	parsed, err := ParseSessionReply(body)
	require.NoError(t, err)
	require.Equal(t, reply, parsed)

	_, err = ParseSessionReply(body[:len(body)-1])
	require.ErrorContains(t, err, "truncated")
	_, err = ParseSessionReply(bytes.Replace(body, []byte("model"), []byte("other"), 1))
	require.ErrorContains(t, err, "does not match its hash")
}

func TestFallbackIsOnStandbyWhileTokensRemain(t *testing.T) {
	first, second := bytes.Repeat([]byte{1}, StandbyTokenSize), bytes.Repeat([]byte{2}, StandbyTokenSize)
	appointment := Appointment{DelayMs: 5, FallbackMs: 70, StandbyToken: append(first, second...)}
	require.Equal(t, first, appointment.GetStandbyToken())
	appointment = appointment.GetFallback()
	require.Equal(t, Appointment{DelayMs: 70, FallbackMs: 70, StandbyToken: second}, appointment)
	require.Equal(t, Appointment{DelayMs: 70}, appointment.GetFallback())
}
