package tlspsk

import (
	"bytes"
	"crypto/ecdh"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"strings"
	"testing"
	"testing/quick"

	"github.com/stretchr/testify/require"
)

func decodeHex(text string) []byte {
	data, err := hex.DecodeString(text)
	if err != nil {
		panic(err)
	}
	return data
}

// rfc8448ClientHello is the message of RFC 8448, section 4.
var rfc8448ClientHello = decodeHex("010001fc03031bc3ceb6bbe39cff938355b5a50adb6db21b7a6af649d7b4bc419d7876487d95000006130113031302010001cd0000000b0009000006736572766572" +
	"ff01000100000a00140012001d00170018001901000101010201030104003300260024001d0020e4ffb68ac05f8d96c99da26698346c6be16482badddafe051a66b4f18d668f0b" +
	"002a0000002b0003020304000d0020001e040305030603020308040805080604010501060102010402050206020202002d00020101001c0002400100150057" + strings.Repeat("00", 0x57) +
	"002900dd00b800b22c035d829359ee5ff7af4ec900000000262a6494dc486d2c8a34cb33fa90bf1b0070ad3c498883c9367c09a2be785abc55cd226097a3a982117283f82a03a143ef" +
	"d3ff5dd36d64e861be7fd61d2827db279cce145077d454a3664d4e6da4d29ee03725a6a4dafcd0fc67d2aea70529513e3da2677fa5906c5b3f7d8f92f228bda40dda721470f9fbf297" +
	"b5aea617646fac5c03272e970727c621a79141ef5f7de6505e5bfbc388e93343694093934ae4d357fad6aacb0021203add4fb2d8fdf822a0ca3cf7678ef5e88dae990141c5924d57bb6fa31b9e5f9d")

// TestResumedHandshakeOfRFC8448 reproduces every protected record of section 4. That trace uses psk_dhe_ke,
// which differs from psk_ke in its negotiation and in one input of the key schedule.
func TestResumedHandshakeOfRFC8448(t *testing.T) {
	requireRecord := func(sender *trafficState, contentType byte, content []byte, expected string) {
		t.Helper()
		receiver := *sender
		require.Equal(t, expected, hex.EncodeToString(sender.appendRecord(nil, contentType, content)))
		openedType, opened, _, err := receiver.openRecord(decodeHex(expected), nil)
		require.NoError(t, err)
		require.Equal(t, contentType, openedType)
		require.Equal(t, content, opened)
	}
	// The resumption_master_secret and the ticket's nonce are those of section 3.
	s := keySchedule{stage: secret(decodeHex("7df235f2031d2a051287d02b0241b0bfdaf86cc856231f2d5aba46c434ec196c"))}
	key := s.deriveTicketKey([]byte{0, 0})
	require.Equal(t, "4ecd0eb6ec3b4d87f5d6028f922ca4c5851a277fd41311c9e62d2c9492e1c4f3", hex.EncodeToString(key[:]))

	_, err := parseClientHello(rfc8448ClientHello[messageHeaderSize:])
	require.Equal(t, errHandshakeFailure, err)
	hello, err := parseClientHello(bytes.Replace(rfc8448ClientHello, decodeHex("002d00020101"), decodeHex("002d00020100"), 1)[messageHeaderSize:])
	require.NoError(t, err)
	require.True(t, hello.hasEarlyData)
	require.Len(t, hello.identity, 178)
	require.EqualValues(t, 0xfad6aacb, hello.obfuscatedAge)
	binderOffset := len(rfc8448ClientHello) - hello.binderListSize
	require.NoError(t, verifyMAC(hello.binder, s.startSchedule(key, false, rfc8448ClientHello[:binderOffset])))
	s.transcript.Write(rfc8448ClientHello[binderOffset:])
	early := newTrafficState(s.deriveEarlySecret())
	requireRecord(&early, recordApplicationData, []byte("ABCDEF"), "1703030017ab1df420e75c457a7cc5d2844f76d5aee4b4edbf049be0")

	const serverShare = "121761ee42c333e1b9e77b60dd57c2053cd94512ab47f115e86eff50942cea31"
	s.transcript.Write(decodeHex("0200005c03033ccfd2dec890222763472ae8136777c9d7358777bb66e91ea5122495f559ea2d00130100003400290002000000330024001d0020" + serverShare + "002b00020304"))
	privateKey, err := ecdh.X25519().NewPrivateKey(decodeHex("bff91188283846dd6a2134ef7180ca2b0b14fb10dce707b5098c0dddc813b2df"))
	require.NoError(t, err)
	publicKey, err := ecdh.X25519().NewPublicKey(decodeHex(serverShare))
	require.NoError(t, err)
	sharedSecret, err := privateKey.ECDH(publicKey)
	require.NoError(t, err)
	s.deriveHandshakeSecrets(secret(sharedSecret))

	encryptedExtensions := decodeHex("080000280026000a00140012001d00170018001901000101010201030104001c0002400100000000002a0000")
	s.transcript.Write(encryptedExtensions)
	finished := s.computeFinished(s.serverHandshake)
	serverFinished := append(bytes.Clone(finishedHeader), finished[:]...)
	requireRecord(new(newTrafficState(s.serverHandshake)), recordHandshake, append(encryptedExtensions, serverFinished...),
		"1703030061dc48237b4b879f50d0d4d262ea8b4716eb40ddc1eb957e11126e8a7149c2d012d37a7115957e64ce30008b9e0323f2c05a9c1c77b4f37849a695ab255060a33fee770ca95cb8486bfd0843b87024865ca35cc41c4e515c64dcb1369f98635bc7a5")
	s.transcript.Write(serverFinished)
	server := newTrafficState(s.finishSchedule(true))
	requireRecord(&early, recordHandshake, endOfEarlyData, "1703030015aca6fc944841298df99593725f9bf9754429b12f09")
	requireRecord(new(newTrafficState(s.clientHandshake)), recordHandshake, append(bytes.Clone(finishedHeader), s.clientFinished[:]...),
		"170303003500f8b467d14cf22a4b3f0b6ae0d8e6cc8d08e0db3515ef5c2bdf1922eafbb70009964716d834fb70c3d2a56c5b1f5f6bdba6c333cf")

	client, data := newTrafficState(s.clientApplication), make([]byte, 50)
	for index := range data {
		data[index] = byte(index)
	}
	requireRecord(&client, recordApplicationData, data,
		"1703030043b1cebce242aa201be9ae5e1cb2a9aa4b33d4e866af1edb068919237741aa031d7a74d491c99b9d4e232b74206bc6fbaa04fe78be44a9b4f54320a17eb76992afac3103")
	requireRecord(&server, recordApplicationData, data,
		"1703030043275e9f20acff57bc000657d3867df039cccf79047884cf75771746f740b5a83f462a0954c3581393a203a25a7dd14141ef1a37900cdb62ff62dee1ba39ab2590cbf194")
	requireRecord(&client, recordAlert, []byte{alertLevelWarning, alertCloseNotify}, "17030300130facce3246bdfc6369838d6a82ae6de5d422dc")
	requireRecord(&server, recordAlert, []byte{alertLevelWarning, alertCloseNotify}, "17030300135b18af444e8e1eec7158fb62d8f2577d37ba5d")
}

func TestHMACEqualsThatOfTheStandardLibrary(t *testing.T) {
	require.NoError(t, quick.CheckEqual(func(key secret, message [300]byte, size uint16) secret {
		return computeHMAC(key, message[:size%300])
	}, func(key secret, message [300]byte, size uint16) secret {
		mac := hmac.New(sha256.New, key[:])
		mac.Write(message[:size%300])
		return secret(mac.Sum(nil))
	}, &quick.Config{MaxCount: 2000}))
}
