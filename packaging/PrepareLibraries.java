import java.io.BufferedOutputStream;
import java.io.IOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassFileVersion;
import java.lang.classfile.ClassHierarchyResolver;
import java.lang.classfile.ClassModel;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeTransform;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Collections;
import java.util.jar.JarEntry;
import java.util.jar.JarFile;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import java.util.regex.Pattern;
import java.util.zip.Deflater;

/**
 * Rewrites the jars in a directory whose classes an ahead-of-time cache would leave out: signed
 * classes, and those compiled for Java 5, which lack stack maps. The build runs this source file.
 */
final class PrepareLibraries {
  private static final String JAR_GLOB = "{bc,org.eclipse.lsp4j,picocli}*.jar";
  private static final Pattern MANIFEST_OR_SIGNATURE =
      Pattern.compile("META-INF/[^/]+\\.(MF|SF|RSA)");
  private static final String PREPARED_COMMENT = "prepared for ahead-of-time caches";

  private PrepareLibraries() {}

  static void main(String[] arguments) throws IOException {
    try (var files = Files.newDirectoryStream(Path.of(arguments[0]), JAR_GLOB)) {
      for (Path file : files) {
        prepareJar(file);
      }
    }
  }

  private static void prepareJar(Path file) throws IOException {
    try (JarFile input = new JarFile(file.toFile(), false);
        URLClassLoader loader = new URLClassLoader(new URL[] {file.toUri().toURL()})) {
      if (!PREPARED_COMMENT.equals(input.getComment())) {
        var resolver = ClassHierarchyResolver.ofResourceParsing(loader).cached();
        Path temporaryFile = Path.of(file + ".tmp");
        copyJar(
            input,
            temporaryFile,
            ClassFile.of(
                ClassFile.StackMapsOption.GENERATE_STACK_MAPS,
                ClassFile.ClassHierarchyResolverOption.of(resolver)));
        Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
      }
    }
  }

  private static void copyJar(JarFile input, Path outputFile, ClassFile codec) throws IOException {
    Manifest manifest = input.getManifest();
    manifest.getEntries().clear();
    try (JarOutputStream output =
        new JarOutputStream(
            new BufferedOutputStream(Files.newOutputStream(outputFile)), manifest)) {
      output.setComment(PREPARED_COMMENT);
      output.setLevel(Deflater.BEST_SPEED);
      for (JarEntry entry : Collections.list(input.entries())) {
        if (!MANIFEST_OR_SIGNATURE.matcher(entry.getName()).matches()) {
          byte[] content = input.getInputStream(entry).readAllBytes();
          output.putNextEntry(new JarEntry(entry.getName()));
          output.write(entry.getName().endsWith(".class") ? addStackMaps(codec, content) : content);
        }
      }
    }
  }

  private static byte[] addStackMaps(ClassFile codec, byte[] content) {
    ClassModel model = codec.parse(content);
    if (model.majorVersion() >= ClassFile.JAVA_6_VERSION) {
      return content;
    }
    ClassFileVersion version = ClassFileVersion.of(ClassFile.JAVA_8_VERSION, 0);
    ClassTransform setVersion =
        (builder, element) -> builder.with(element instanceof ClassFileVersion ? version : element);
    // Rebuilding a method's code generates its stack map.
    return codec.transformClass(
        model,
        setVersion.andThen(ClassTransform.transformingMethodBodies(CodeTransform.ACCEPT_ALL)));
  }
}
