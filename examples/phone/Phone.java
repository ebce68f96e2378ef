import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyFactory;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.SecureRandom;
import java.security.Signature;
import java.security.spec.ECGenParameterSpec;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.List;
import java.util.TimeZone;
import org.fedfence.mobile.*;

/**
 * An app on the generated Java bindings, with one process for each action. See docs/reference/phones.md.
 *
 * <p>Arguments: CLUSTER_FILE STATE_DIRECTORY CSV_FILE {key | link CODE | mandates | samples | session WINDOW_MS | revoke STUDY_ID}
 */
public class Phone {
  private static final long TIMEOUT_MS = 30_000;

  public static void main(String[] arguments) throws Exception {
    Device device = Mobile.openDevice(
        Files.readString(Path.of(arguments[0])), arguments[1], new FileKey(Path.of(arguments[1])), new CsvRecords(Path.of(arguments[2])));
    device.openSamples(loadSampleKey(Path.of(arguments[1])), TimeZone.getDefault().getOffset(System.currentTimeMillis()) / 1000);
    switch (arguments[3]) {
      case "key" -> System.out.println(device.getDeviceKey());
      case "link" -> device.linkPatient(arguments[4]);
      case "mandates" -> printMandates(device);
      case "samples" -> addSamples(device, Path.of(arguments[2]));
      case "session" -> runSession(device, Long.parseLong(arguments[4]));
      case "revoke" -> device.revokeMandates(Long.parseLong(arguments[4]), TIMEOUT_MS);
      default -> throw new IllegalArgumentException("unknown action " + arguments[3]);
    }
    // The library's threads stay attached to the JVM after a callback.
    System.exit(0);
  }

  static void printMandates(Device device) throws Exception {
    device.syncMandates(TIMEOUT_MS);
    MandateList mandates = device.listMandates("en");
    for (int index = 0; index < mandates.getCount(); index++) {
      System.out.println(mandates.getMandate(index).getStudyID() + " " + mandates.getMandate(index).getTitle());
    }
  }

  /** An app would wrap this key with one of the Android Keystore. */
  static byte[] loadSampleKey(Path directory) throws Exception {
    Path path = directory.resolve("key.samples");
    if (!Files.exists(path)) {
      byte[] key = new byte[32];
      new SecureRandom().nextBytes(key);
      Files.write(path, key);
    }
    return Files.readAllBytes(path);
  }

  /** Reads lines of CODE,START,END,UNIT,VALUES. A text has no unit, and a waveform has several values. An app would query its health store. */
  static void addSamples(Device device, Path file) throws Exception {
    device.syncMandates(TIMEOUT_MS);
    SampleRequestList requests = device.listSampleRequests();
    for (int index = 0; index < requests.getCount(); index++) {
      System.out.println(requests.getRequest(index).getCode() + " needs_history=" + requests.getRequest(index).getNeedsHistory());
    }
    for (String line : Files.readAllLines(file)) {
      String[] cells = line.split(",");
      if (cells[3].isEmpty()) {
        device.addTextSample(cells[0], cells[1], cells[2], cells[4]);
      } else if (cells.length == 5) {
        device.addSample(cells[0], cells[1], cells[2], Double.parseDouble(cells[4]), cells[3]);
      } else {
        ByteBuffer values = ByteBuffer.allocate(4 * (cells.length - 4)).order(ByteOrder.LITTLE_ENDIAN);
        for (int index = 4; index < cells.length; index++) {
          values.putFloat(Float.parseFloat(cells[index]));
        }
        device.addWaveform(cells[0], cells[1], cells[2], values.array(), cells[3]);
      }
    }
    device.commitSamples();
  }

  static void runSession(Device device, long windowMs) throws Exception {
    Session session = device.newSession(windowMs);
    session.setTrainer(new LineTrainer());
    SessionResult result = session.run();
    System.out.println(result.getLog());
    System.out.println("updates=" + result.getUpdateCount() + " next_delay_ms=" + result.getNextDelayMs());
  }

  /** A desktop has no Android Keystore, so this key is in two files. The calls are the same. */
  record FileKey(Path directory) implements Signer {
    public byte[] getPublicKey() throws Exception {
      if (!Files.exists(directory.resolve("key.public"))) {
        KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
        generator.initialize(new ECGenParameterSpec("secp256r1"));
        KeyPair pair = generator.generateKeyPair();
        Files.write(Files.createDirectories(directory).resolve("key.private"), pair.getPrivate().getEncoded());
        Files.write(directory.resolve("key.public"), pair.getPublic().getEncoded());
      }
      return Files.readAllBytes(directory.resolve("key.public"));
    }

    public byte[] signMessage(byte[] message) throws Exception {
      Signature signature = Signature.getInstance("SHA256withECDSA");
      signature.initSign(KeyFactory.getInstance("EC").generatePrivate(new PKCS8EncodedKeySpec(Files.readAllBytes(directory.resolve("key.private")))));
      signature.update(message);
      return signature.sign();
    }
  }

  /** Reads a file with a header and without quotes. An app would query its database. */
  record CsvRecords(Path file) implements RecordSource {
    public void readRecords(Records records) throws Exception {
      List<String> lines = Files.readAllLines(file);
      List<String> header = List.of(lines.get(0).split(","));
      for (String line : lines.subList(1, lines.size())) {
        String[] cells = line.split(",", -1);
        for (int columnIndex = 0; columnIndex < records.getColumnCount(); columnIndex++) {
          records.addText(cells[header.indexOf(records.getColumnName(columnIndex))]);
        }
      }
    }
  }

  /** Runs SGD on response = slope * dose + intercept, the model of examples/device. */
  static class LineTrainer implements Trainer {
    public boolean hasStudyCode(long studyID, String purpose) {
      return purpose.equals("dose_research");
    }

    public void trainModel(Task task) throws Exception {
      ByteBuffer parameters = ByteBuffer.wrap(task.getParameters()).order(ByteOrder.LITTLE_ENDIAN);
      float slope = parameters.getFloat(0), intercept = parameters.getFloat(4), learningRate = 0.1f;
      Records records = task.getRecords();
      for (int index = 0; index < records.getRecordCount() && !task.isCanceled(); index++) {
        float dose = Float.parseFloat(records.getText(index, "dose"));
        float residual = slope * dose + intercept - Float.parseFloat(records.getText(index, "response"));
        slope -= learningRate * residual * dose;
        intercept -= learningRate * residual;
      }
      task.setUpdate(parameters.putFloat(slope).putFloat(intercept).array(), records.getRecordCount());
    }

    public void evaluateModel(Task task) {
      // Training reads every record, so none is held out.
    }
  }
}
