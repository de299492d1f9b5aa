package dev.freezeframe.worker.disturbance;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parses the options of gawk and mawk. */
final class AwkArguments {
  /** Long options can be abbreviated, and {@code -W} introduces them too. */
  private static final Pattern FILE_OPTION =
      Pattern.compile(
          """
          (?: (?:--|-W) (?:file?|e|ex|exec?|i|in|inc\\w*) (?:=|$) | -[bcCghIkMnNOPrsStV]*[fEi] ) (.*)
          """,
          Pattern.COMMENTS | Pattern.DOTALL);

  private AwkArguments() {}

  /** Returns the paths of the files from which awk reads its program. */
  static List<String> listProgramFiles(List<String> arguments) {
    List<String> paths = new ArrayList<>();
    for (int index = 0; index < arguments.size(); index++) {
      String option = arguments.get(index);
      if (option.equals("-W") && index + 1 < arguments.size()) {
        option += arguments.get(++index);
      }
      Matcher match = FILE_OPTION.matcher(option);
      if (match.matches()) {
        boolean isSeparate = match.group(1).isEmpty() && index + 1 < arguments.size();
        paths.add(isSeparate ? arguments.get(++index) : match.group(1));
      }
    }
    return paths;
  }
}
