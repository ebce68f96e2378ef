package statemachine

import (
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/ledger/schema"
)

// studyParts are the paths of a study's large fields. Their messages are immutable: a command replaces
// one, or shares it with the previous state. From cluster version 3 each has its own row, so a
// command writes only those that it replaces. A part's index is in the key of its row.
var studyParts = [...][]protoreflect.Name{{"terms"}, {"pending_terms"}, {"pending_query"}, {"last_round", "terms"}, {"last_round", "query"}}

// partValues has nil for each part that is unset.
type partValues [len(studyParts)]proto.Message

// locatePart returns a parent that is not valid if the study lacks it.
func locatePart(study *fedfencev1.Study, index int) (parent protoreflect.Message, field protoreflect.FieldDescriptor) {
	parent = study.ProtoReflect()
	for _, name := range studyParts[index] {
		if field != nil {
			parent = parent.Get(field).Message()
		}
		field = parent.Descriptor().Fields().ByName(name)
	}
	return parent, field
}

func getParts(study *fedfencev1.Study) (parts partValues) {
	for i := range parts {
		if parent, field := locatePart(study, i); parent.Has(field) {
			parts[i] = parent.Get(field).Message().Interface()
		}
	}
	return parts
}

func setParts(study *fedfencev1.Study, parts partValues) {
	for i, part := range parts {
		switch parent, field := locatePart(study, i); {
		case !parent.IsValid():
		case part == nil:
			parent.Clear(field)
		default:
			parent.Set(field, protoreflect.ValueOfMessage(part.ProtoReflect()))
		}
	}
}

// removeParts returns a study that shares its other fields with the argument.
func removeParts(study *fedfencev1.Study) *fedfencev1.Study {
	study = schema.CopyShallow(study)
	study.LastRound = schema.CopyShallow(study.LastRound)
	setParts(study, partValues{})
	return study
}

// updateStudy calls update with a copy of the study, whose studyParts it may replace but not modify.
func (t *transaction) updateStudy(id uint32, update func(*fedfencev1.Study)) {
	study := proto.CloneOf(removeParts(t.getStudy(id)))
	setParts(study, getParts(t.getStudy(id)))
	update(study)
	t.setStudy(study)
}

// setStudy stores a new study, or replaces one, without changing what earlier heads refer to.
func (t *transaction) setStudy(study *fedfencev1.Study) {
	if !t.ownsStudies {
		t.studies, t.ownsStudies = slices.Clone(t.studies), true
	}
	if t.getStudy(study.Id) == nil {
		t.studies = append(t.studies, studyHead{})
	}
	previous, next := t.studies[study.Id-1], studyHead{study, t.Position, t.ClusterVersion >= QuotaClusterVersion}
	t.studies[study.Id-1] = next
	if next.hasPartRows {
		var stored partValues
		if previous.hasPartRows {
			stored = getParts(previous.study)
		}
		for i, part := range getParts(study) {
			switch k := append(schema.StudyPartTable.NewKey().AddUint32(study.Id), byte(i)); part {
			case stored[i]:
			case nil:
				t.deleteRow(k)
			default:
				t.setMessage(k, part)
			}
		}
		study = removeParts(study)
	}
	t.setMessage(schema.StudyTable.NewKey().AddUint32(study.Id), study)
}

// loadParts completes a study whose row omits its parts. Equal parts share one message, as they did before the restart.
func loadParts(db pebble.Reader, study *fedfencev1.Study) error {
	var parts partValues
	err := schema.ScanPrefix(db, schema.StudyPartTable.NewKey().AddUint32(study.Id), func(k schema.Key, value []byte) error {
		index := int(k[len(k)-1])
		if index >= len(parts) {
			return schema.NewMalformedRowError(schema.StudyPartTable)
		}
		parent, field := locatePart(study, index)
		part := parent.NewField(field).Message().Interface()
		err := schema.ParseMessage(schema.StudyPartTable, value, part)
		if equalIndex := slices.IndexFunc(parts[:index], func(other proto.Message) bool { return proto.Equal(other, part) }); equalIndex >= 0 {
			part = parts[equalIndex]
		}
		parts[index] = part
		return err
	})
	if setParts(study, parts); err == nil && study.Terms == nil {
		return schema.NewRowError(schema.StudyPartTable, "missing")
	}
	return err
}
