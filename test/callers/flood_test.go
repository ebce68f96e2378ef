package callers

import (
	"context"
	"errors"
	"flag"
	"os/exec"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	rpc "github.com/vuong-health-commons/fedfence/api/fedfence/v1/fedfencev1connect"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/protocol"
)

var diskMiB = flag.Int("disk-mib", 0, "give each replica a tmpfs of this size, which needs a mount namespace: unshare -rm go test ...")

const (
	maxReplicaBytes = 1536 << 20
	// largeColumnCount makes terms of 250 KB.
	largeColumnCount    = 970
	largeParameterCount = 16_000_000
)

// flood is one caller who repeats a call on many connections, at all replicas, without a pause.
type flood struct {
	name            string
	role            pki.Role
	procedure       string
	connectionCount int
	// prepare returns the function that builds each request. study is open.
	prepare func(f *fixture, study *fedfencev1.Study) func() proto.Message
}

func repeatMessage(message proto.Message) func() proto.Message {
	return func() proto.Message { return message }
}

var floods = []flood{
	{"none", "", "", 0, func(*fixture, *fedfencev1.Study) func() proto.Message { return nil }},
	{"terms", pki.RoleResearcher, rpc.StudyServiceCreateStudyProcedure, 48, func(*fixture, *fedfencev1.Study) func() proto.Message {
		return func() proto.Message { return newCreation(newTerms(1, largeColumnCount), newModel(1)) }
	}},
	{"amendments", pki.RoleResearcher, rpc.StudyServiceAmendTermsProcedure, 48, func(_ *fixture, study *fedfencev1.Study) func() proto.Message {
		return func() proto.Message {
			return &fedfencev1.AmendTermsRequest{RequestId: newID(), StudyId: study.GetId(), Terms: newTerms(2, largeColumnCount)}
		}
	}},
	{"model_uploads", pki.RoleResearcher, rpc.StudyServiceCreateStudyProcedure, 12, func(*fixture, *fedfencev1.Study) func() proto.Message {
		model := newModel(largeParameterCount)
		return func() proto.Message { return newCreation(newTerms(1, 1), model) }
	}},
	{"model_downloads", pki.RoleResearcher, rpc.StudyServiceGetModelProcedure, 48, func(f *fixture, _ *fedfencev1.Study) func() proto.Message {
		return repeatMessage(&fedfencev1.GetModelRequest{StudyId: f.createStudy(1, largeParameterCount).GetId()})
	}},
	{"whole_lists", "", rpc.StudyServiceListStudiesProcedure, 600, func(f *fixture, _ *fedfencev1.Study) func() proto.Message {
		f.createStudies(500, fedfencev1.StudyState_STUDY_STATE_CLOSED)
		return repeatMessage(new(fedfencev1.ListStudiesRequest))
	}},
	{"largest_whole_lists", "", rpc.StudyServiceListStudiesProcedure, 600, func(f *fixture, _ *fedfencev1.Study) func() proto.Message {
		f.createStudies(240, fedfencev1.StudyState_STUDY_STATE_CLOSED)
		return repeatMessage(new(fedfencev1.ListStudiesRequest))
	}},
	{"list_pages", "", rpc.StudyServiceListStudiesProcedure, 600, func(f *fixture, _ *fedfencev1.Study) func() proto.Message {
		f.createStudies(500, fedfencev1.StudyState_STUDY_STATE_CLOSED)
		return repeatMessage(&fedfencev1.ListStudiesRequest{FirstId: 1})
	}},
	{"forged_batches", "", rpc.PatientServiceWriteBatchProcedure, 150, func(f *fixture, study *fedfencev1.Study) func() proto.Message {
		return repeatMessage(&fedfencev1.WriteBatchRequest{Writes: slices.Repeat([]*fedfencev1.SignedPayload{f.signGrant(protocol.NewID(), study)}, 1000)})
	}},
	{"replaced_key", "", rpc.PatientServiceWriteProcedure, 600, func(f *fixture, study *fedfencev1.Study) func() proto.Message {
		patient := f.addPatients(1, study)[0]
		panicOnError(f.clients[pki.RoleRegistrar].RotatePatientKey(f.b.Context(), patient, f.key.PublicKey()))
		return func() proto.Message { return &fedfencev1.WriteRequest{Write: f.signGrant(patient, study)} }
	}},
	{"rejected_grants", "", rpc.PatientServiceWriteProcedure, 600, func(f *fixture, study *fedfencev1.Study) func() proto.Message {
		patient := f.addPatients(1, study)[0]
		return func() proto.Message {
			return &fedfencev1.WriteRequest{Write: f.signGrant(patient, &fedfencev1.Study{Id: 1000, Terms: study.GetTerms()})}
		}
	}},
	{"large_audits", "", rpc.PatientServiceGetAuditProcedure, 600, func(f *fixture, _ *fedfencev1.Study) func() proto.Message {
		return repeatMessage(f.newAuditRequest(f.addPatientOfLargeStudies()))
	}},
	{"device_mandates", "", rpc.DeviceServiceListDeviceMandatesProcedure, 600, func(f *fixture, _ *fedfencev1.Study) func() proto.Message {
		return repeatMessage(f.newMandateRequest(f.addPatientOfLargeStudies()))
	}},
	{"rejected_reviews", pki.RoleReviewer, rpc.StudyServiceReviewStudyProcedure, 600, func(*fixture, *fedfencev1.Study) func() proto.Message {
		return func() proto.Message {
			return &fedfencev1.ReviewStudyRequest{RequestId: newID(), Review: &fedfencev1.Review{StudyId: 1000, Decision: fedfencev1.ReviewDecision_REVIEW_DECISION_SUSPEND}}
		}
	}},
	{"enrollments", pki.RoleRegistrar, rpc.RegistrarServiceEnrollPatientsProcedure, 48, func(f *fixture, _ *fedfencev1.Study) func() proto.Message {
		return func() proto.Message { return &fedfencev1.EnrollPatientsRequest{Enrollments: f.newEnrollments(1000)} }
	}},
	{"receipts", pki.RoleAuditor, rpc.ReceiptServiceGetVersionReceiptProcedure, 600, func(f *fixture, _ *fedfencev1.Study) func() proto.Message {
		return repeatMessage(&fedfencev1.GetVersionReceiptRequest{StudyId: f.createStudy(largeColumnCount, 1).GetId()})
	}},
	{"credentials", pki.RoleOperator, rpc.OperatorServiceRegisterCredentialProcedure, 600, func(*fixture, *fedfencev1.Study) func() proto.Message {
		return func() proto.Message {
			credential := &fedfencev1.Credential{SerialNumber: append([]byte{1}, newID()...), Holder: "researcher/researcher", ExpiryMs: 1 << 50}
			return &fedfencev1.RegisterCredentialRequest{RequestId: newID(), Credential: credential}
		}
	}},
}

func (f *fixture) addPatientOfLargeStudies() protocol.PatientID {
	var studies []*fedfencev1.Study
	for range 40 {
		studies = append(studies, f.createStudy(largeColumnCount, 1))
	}
	return f.addPatients(1, studies...)[0]
}

func (f *fixture) moveToSmallDisks() {
	for _, name := range f.ListNodes(pki.RoleLedger) {
		require.NoError(f.b, f.TerminateNode(name))
		const script = `mv "$1" "$1.old" && mkdir "$1" && mount -t tmpfs -o "size=$2m,mode=700" tmpfs "$1" && cp -a "$1.old/." "$1" && rm -f "$1/ballast"`
		output, err := exec.Command("sh", "-c", script, "sh", f.GetDataDirectory(name), strconv.Itoa(*diskMiB)).CombinedOutput()
		require.NoError(f.b, err, "%s", output)
		f.b.Cleanup(func() {
			require.NoError(f.b, errors.Join(f.KillNode(name), exec.Command("umount", f.GetDataDirectory(name)).Run()))
		})
		require.NoError(f.b, errors.Join(f.RestartNode(name), f.WaitUntilReady(f.b.Context())))
	}
}

// BenchmarkRevocationsBesideFlood fails unless each of 240 revocations, on its own
// connection, is acknowledged within 1 s, and each replica stays below 1.5 GiB.
func BenchmarkRevocationsBesideFlood(b *testing.B) {
	for _, load := range floods {
		b.Run(load.name, func(b *testing.B) {
			f := startFixture(b)
			if *diskMiB > 0 {
				f.moveToSmallDisks()
			}
			study := f.createStudy(1, 1)
			patients, newRequest, transport := f.addPatients(240, study), load.prepare(f, study), f.newTransport(load.role)
			ctx, stopFlood := context.WithCancel(b.Context())
			var callers sync.WaitGroup
			var answeredCount, refusedCount atomic.Int64
			for i := range load.connectionCount {
				url := "https://" + f.Description.Ledgers[i%len(f.Description.Ledgers)].Address + load.procedure
				callers.Go(func() {
					for ctx.Err() == nil {
						if _, err := sendRequest(ctx, transport, url, newRequest(), load.role == ""); err == nil {
							answeredCount.Add(1)
						} else if ctx.Err() == nil {
							refusedCount.Add(1)
						}
					}
				})
			}
			latencies, err := runOpenLoop(patients, 8, func(patient protocol.PatientID) error {
				if f.getLedgerUsage().PeakRSSBytes > maxReplicaBytes {
					stopFlood()
				}
				ctx, cancel := context.WithTimeout(b.Context(), 10*time.Second)
				defer cancel()
				_, err := f.clients[""].NewPatient(patient, f.key).Revoke(ctx, study.GetId())
				return err
			})
			stopFlood()
			callers.Wait()
			f.reportLatencies(latencies)
			b.ReportMetric(float64(answeredCount.Load()), "answered")
			b.ReportMetric(float64(refusedCount.Load()), "refused")
			if peakBytes := f.getLedgerUsage().PeakRSSBytes; err != nil || slices.Max(latencies) > time.Second || peakBytes > maxReplicaBytes {
				b.Fatalf("revocation %d took %v, and a replica took %d MiB, after %d answered calls: error is %v",
					slices.Index(latencies, slices.Max(latencies)), slices.Max(latencies), peakBytes>>20, answeredCount.Load(), err)
			}
		})
	}
}
